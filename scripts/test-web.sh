#!/usr/bin/env bash
# Runs the given browser tests, or all, each in a network namespace of its own. Chromium aborts its requests whenever a
# network interface changes, which other clusters on the machine cause. Nothing in the namespace can reach the internet.
set -euo pipefail
cd "$(dirname "$(readlink -f "$0")")/../web"
(($# > 0)) || set -- test/*.test.js
../weft build >/dev/null
printf '%s\0' "$@" | xargs -0 -n 1 -P $(($(nproc) / 10 + 1)) \
  unshare --net sh -c 'ip link set lo up && exec "$@"' sh node --test --test-reporter=spec
