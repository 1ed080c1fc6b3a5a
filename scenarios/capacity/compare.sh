#!/usr/bin/env bash
# Runs a scenario on several versions alternately, and prints what one step cost all servers together.
# Needs perf, jq and root. See "Capacity" in docs/scenarios.md.
set -euo pipefail
if (($# < 3)); then
  echo "usage: [RUN_COUNT=3] [RUN_OPTIONS=...] $0 SCENARIO STEP_INDEX CHECKOUT_OR_RELEASE..." >&2
  exit 2
fi
scenario=$1 step_index=$2
shift 2
WEFT_ROOT=$(readlink -f "$(dirname "$0")/../..")
export WEFT_ROOT
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
read -ra run_options <<<"${RUN_OPTIONS-}"

# Reads the runner's log, and counts from the start of the measured step until the start of the next.
count_step_costs() {
  local line run_directory perf_pid
  while read -r line; do
    case $line in
      "run directory "*) run_directory=${line#run directory } ;;
      *"] step $step_index: "*)
        perf stat -x, -o "$work_directory/counts" -e task-clock,context-switches,raw_syscalls:sys_enter \
          -p "$(pgrep -d, -f -- "--config $run_directory/")" &
        perf_pid=$!
        ;;
      *"] step $((step_index + 1)): "*)
        kill -INT "$perf_pid"
        wait "$perf_pid" || true
        ;;
    esac
  done
}

read_count() {
  awk -F, -v event="$1" '$3 == event { printf "%d", $1 }' "$work_directory/counts"
}

for _ in $(seq "${RUN_COUNT-3}"); do
  for version in "$@"; do
    "$version/weft" scenario run "$scenario" --no-checker --pin-cores --concurrent-fills "${run_options[@]}" \
      --report "$work_directory/report.json" 2>&1 | tee "$work_directory/log" | count_step_costs ||
      { tail "$work_directory/log" >&2 && exit 1; }
    jq -r --arg version "$version" --arg step "$step_index" --arg cpu "$(read_count task-clock)" \
      --arg switches "$(read_count context-switches)" --arg calls "$(read_count raw_syscalls:sys_enter)" '
      .step_latency_ms[$step] as $latency
      | "\($version) cpu_ms=\($cpu) context_switches=\($switches) system_calls=\($calls)"
        + " confirm_ms=\($latency.confirm.p50)/\($latency.confirm.p99)"
        + " delivery_ms=\($latency.delivery.p50)/\($latency.delivery.p99) deliveries=\($latency.delivery.count)"
        + " heal_s=\(.heal_seconds) clients_s=\(.client_catch_up_seconds) steal_percent=\(.host_steal_percent)"
      ' "$work_directory/report.json"
  done
done
