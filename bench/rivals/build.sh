#!/bin/bash
# Builds the base and each rival into target/rivals/.
set -e
mkdir -p target/rivals
build() { cargo build -q --release --bin kahn; cp target/release/kahn "target/rivals/$1"; }
build base
for rival in immediate partial; do
    patch -s -p1 < "bench/rivals/$rival.patch"
    build $rival
    patch -s -R -p1 < "bench/rivals/$rival.patch"
done
sha256sum target/rivals/*
