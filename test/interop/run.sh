#!/usr/bin/env bash
# Tests a fresh hitless binary with the browser library, npm clients, Chromium and ffmpeg.
# Needs go, npm, chromium, ffmpeg and openssl. With test files as arguments, it runs only those.
# Logs and screenshots are left in test/interop/out.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
cd "$here/../.."

rm -rf "$here/out"
export HITLESS=$here/out/hitless
go build -o "$HITLESS" ./cmd/hitless
# This brings its own Node, since @moq/net needs a recent one.
scripts/npm-install
export PATH=$PWD/node_modules/.bin:$PATH

if (($# == 0)); then
  npm run --silent --workspace web build
  set -- "$here"/*.test.ts
fi

# run gives each test file so many cores, or all that there are.
# Every wait is bounded, and a test that timed out may leave a browser that must not keep Node alive.
run() {
  xargs --no-run-if-empty --delimiter '\n' node --test --test-reporter=spec --test-timeout=180000 --test-force-exit \
    --test-concurrency="$(($(nproc) > $1 ? $(nproc) / $1 : 1))"
}

# A test plays in real time, and keeps two cores busy while it starts its mesh and browser. The first
# all start together, so each gets four. Files that
# start several tests at once go afterwards and one by one, since they would starve the players of the others.
failed=0
{ grep -L 'concurrency:' "$@" || true; } | run 4 || failed=1
{ grep -l 'concurrency:' "$@" || true; } | run "$(nproc)" || failed=1
exit "$failed"
