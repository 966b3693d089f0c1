#!/bin/bash
# One round of `observation` or `skew` on each binary in target/rivals/. Each round starts with another.
mkdir -p target/rounds; echo >> "target/rounds/$1"
rivals=(base immediate partial base immediate); first=$((($(wc -l < "target/rounds/$1") - 1) % 3))
work=$1; shift
for kill in "" --kill; do
    for rival in "${rivals[@]:first:3}"; do
        export KAHN=$PWD/target/rivals/$rival
        echo "$rival $(python3 bench/rivals.py "$work" "$@" $kill 2> target/errors)"
        grep -a -o 'carrying on.*' target/errors | tr -d '" ' | cut -c11-420
        grep -a -m1 -E 'Error|panicked|No space' target/errors | cut -c1-120
        sync
    done
done
if [ "$work" = skew ]; then
    for rival in "${rivals[@]:first:3}"; do
        echo "$rival $(KAHN=$PWD/target/rivals/$rival python3 bench/chains.py chains --size 4096 ${CHAINS:-} | tail -2 | tr '\n' ' ')"
    done
fi
