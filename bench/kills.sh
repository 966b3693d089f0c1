#!/usr/bin/env bash
# Kills a worker of a job that runs at 60% of its top rate, on 16 workers and on 70, and prints what that cost.
#
#   kills.sh BLOCK VICTIM
#
# The observation's kill comes once the beams have BLOCK blocks, of 288. A verdict is awaited from block 50 to 88.
# Worker 0 leads.
set -euo pipefail
cd "$(dirname "$0")"
for size in "16 100" "70 200"; do
    read -r workers antennas <<<"$size"
    observe() { ./observation.py --workers "$workers" --antennas "$antennas" --blocks 288 --memory 1536MiB "$@"; }
    read -r _ digest speed _ < <(observe | tail -1)
    pace=$(python3 -c "print(round(0.6 * $speed * $workers / $antennas / 5, 2))")
    echo "$antennas antennas on $workers workers, at $pace times real time"
    observe --pace "$pace" --spares 1 --kill --fault-block "$1" --victim "$2" --expect "${digest%:}" |
        grep -E "beam_0|fault|move at"
    echo "skewed traffic on $workers workers"
    ./skewed_recovery.py --workers "$workers" --share 0.6 --seconds 20 --victim "$2" | grep -E "tokens|kill"
done
