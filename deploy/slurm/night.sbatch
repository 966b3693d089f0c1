#!/usr/bin/env bash
# One night on Slurm: a worker on each node, the observation, and at dawn its products.
#
#   sbatch --nodes 40 --time 12:00:00 night.sbatch NAME DIR [flags of `kahn observe`]
#
# Dawn is when the observation ends, at `kahn stop NAME`, or 10 minutes before the time limit.
# docs/slurm.md has the rest.
#
#SBATCH --job-name kahn
#SBATCH --ntasks-per-node 1
#SBATCH --exclusive
#SBATCH --no-kill
#SBATCH --no-requeue
#SBATCH --signal B:USR1@600
set -euo pipefail

name=${1:?usage: sbatch night.sbatch NAME DIR [flags of kahn observe]}
products=${2:?usage: sbatch night.sbatch NAME DIR [flags of kahn observe]}
shift 2
: "${KAHN_STORE:?set it to a store that every node can reach}"
read -ra worker <<<"${KAHN_WORKER:---listen 0.0.0.0:7400}"
hash kahn kahn-products
mkdir -p "$products"

# Bound to one core, a worker would use only that.
on_each_node=(srun --cpu-bind none --label --no-kill --kill-on-bad-exit=0 --wait 0)

# A node's switches are its failure domain, if Slurm knows them.
# A worker that fails starts again. One that is drained (0) or wrongly set up (2) does not.
# shellcheck disable=SC2016
"${on_each_node[@]}" bash -c '
    [[ $SLURM_TOPOLOGY_ADDR_PATTERN != *switch* ]] || export KAHN_DOMAIN=${SLURM_TOPOLOGY_ADDR%."$SLURMD_NODENAME"}
    until kahn worker "$@" || (($? == 2)); do sleep 1; done' worker "${worker[@]}" &
workers=$!
trap 'kill "$workers" 2>/dev/null' EXIT

count_workers() {
    kahn workers 2>/dev/null | tail -n +2 | wc -l || true
}

# A node that is broken must not cost the night.
while (($(count_workers) < SLURM_JOB_NUM_NODES && SECONDS < 60)); do
    kill -0 "$workers" 2>/dev/null || { echo "every worker has ended" >&2 && exit 1; }
    sleep 1
done
echo "$(count_workers) of $SLURM_JOB_NUM_NODES workers are up"

kahn observe --name "$name" --submit "$@"
is_late=false
trap 'is_late=true; echo "the time limit is near, so the night ends"' USR1
# A signal ends the shell's wait, but would not end a command in the foreground.
# A job that has failed can be mended and submitted again, so the workers stay.
(kahn wait "$name" || until kahn wait "$name" 2>/dev/null; do sleep 5; done) &
waiting=$!
wait -n "$waiting" "$workers" || true
# Dawn cannot be taken back, so it does not follow from the loss of the workers.
if kill "$waiting" 2>/dev/null && ! $is_late; then
    echo "every worker has ended; the same sbatch goes on with the night" >&2
    exit 1
fi

kahn-products dawn "$name" "$products"
