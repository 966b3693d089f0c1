# What .ci/run and .ci/quick share: how a check is run and reported, and the lints.
set -euo pipefail
cd "$(dirname "$0")/.."

target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
logs=$target/ci-logs
rm -rf "$logs"
mkdir -p "$logs"
PATH=$PWD/.venv/bin:$PATH

# check NAME COMMAND...
# Shows each failed test at once, and prints the whole output when the command ends, so checks may run side by side.
check() {
    local name=$1 log=$logs/$1.log outcome=passed from=$SECONDS TIMEFORMAT='%0U %0S' user system
    shift
    echo "== $from s: $name: $*"
    { time "$@" 2>&1 | tee "$log" | sed --unbuffered --quiet "/FAILED\|^    | /s/^/== $name: /p"; } 2>"$log.cpu" || outcome=FAILED
    read -r user system < <(tail -n 1 "$log.cpu")
    {
        flock 9
        printf '\n== %d s: %s: %s\n' "$SECONDS" "$name" "$outcome"
        cat "$log"
        printf '%s %-14s %5d to %5d s %6d cpu  %s\n' "$outcome" "$name" "$from" "$SECONDS" $((user + system)) \
            "$(last_words "$log")" >&9
    } 9>>"$logs/summary"
}

# The last line of a log, or the sums of Cargo's results.
last_words() {
    awk '/^test result:/ { passed += $4; failed += $6 } { last = substr($0, 1, 100) }
        END { print passed + failed ? passed " passed, " failed " failed" : last }' "$1"
}

has_passed() {
    grep -q "^passed $1 " "$logs/summary"
}

conclude() {
    wait
    local name status=0
    for name in $(basename --suffix=.log "$logs"/*.log); do
        grep -Eq "^(passed|FAILED) $name " "$logs/summary" || echo "FAILED $name gave no result" >>"$logs/summary"
    done
    printf '\n== %d s: summary\n' "$SECONDS"
    cat "$logs/summary"
    for name in $(awk '$1 == "FAILED" { print $2 }' "$logs/summary"); do
        status=1
        printf '\n== failed: %s (all of it is in %s)\n' "$name" "$logs/$name.log"
        grep -aE -A 1 '^(FAILED|ERROR) [a-z]|^WRONG|^E  |panicked at|^error' "$logs/$name.log" || tail -n 30 "$logs/$name.log"
    done
    ((status)) || echo "== all passed"
    exit "$status"
}

install_python() {
    [[ -x .venv/bin/pip ]] || python3 -m venv .venv || return
    # The tests name their binary, which is still being built.
    KAHN_BINARY= .venv/bin/pip install --quiet --disable-pip-version-check --requirement tests/requirements.txt ./python
}

# Each folder with a mypy.ini is checked by itself. Tests need no annotations, and are left out.
check_types() {
    local settings status=0
    for settings in $(git ls-files '*mypy.ini'); do
        (cd "$(dirname "$settings")" && mypy --exclude '(^|/)(test_[^/]*|conftest)\.py$' .) || status=1
    done
    return "$status"
}

lint() {
    check rustfmt cargo fmt --all --check
    check ruff ruff check
    check ruff-format ruff format --check
    check mypy check_types
    # In a folder of its own, it does not wait for the tests' build.
    check clippy cargo clippy --quiet --target-dir "$target/clippy" --workspace --all-targets -- -D warnings
    check clippy-plain cargo clippy --quiet --target-dir "$target/clippy" --package kahn --no-default-features -- -D warnings
}

# rust_tests NAME ARGUMENTS...
rust_tests() {
    check "$1" cargo test --workspace --no-fail-fast --config "target.'cfg(unix)'.runner = ['$PWD/.ci/timed']" "${@:2}"
}
