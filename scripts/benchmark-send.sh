#!/usr/bin/env bash
# scripts/benchmark-send.sh [CONNECTIONS] [SECONDS] [RUNS]: confirmed sends a second of one server on one core.
# Needs root and wrk. 100 users write random words to 10 rooms, both drawn with a Zipf-like skew. The first run is cold.
set -euo pipefail
cd "$(dirname "$(readlink -f "$0")")/.."
# shellcheck source=scripts/test-functions.sh
source scripts/test-functions.sh
connection_count=${1-64} seconds=${2-10} run_count=${3-4}
directory=$(mktemp -d -t weft-send-XXXXXX)
trap './weft cluster down --dir "$directory/cluster"; rm -rf "$directory"' EXIT
./weft cluster up --dir "$directory/cluster" --servers 1 --pin >/dev/null
read -r client_url admin_url admin_token pid < <(
  jq -r '.servers[0] | "\(.client_url) \(.admin_url) \(.admin_token) \(.pid)"' "$directory/cluster/cluster.json"
)

count_events() {
  for room_id in "${room_ids[@]}"; do
    curl -fsS --noproxy '*' -H "Authorization: Bearer $admin_token" "$admin_url/_weft/admin/v1/rooms/$room_id"
  done | jq -s 'map(.event_count) | add'
}

read_cpu_ticks() {
  awk '{print $14 + $15}' "/proc/$pid/stat"
}

mapfile -t tokens < <(for _ in {1..100}; do call_matrix "$client_url" "" POST /register '{"auth":{"type":"m.login.dummy"}}'; done | jq -r .access_token)
mapfile -t room_ids < <(for _ in {1..10}; do call_matrix "$client_url" "${tokens[0]}" POST /createRoom '{"preset":"public_chat"}'; done | jq -r .room_id)
for token in "${tokens[@]}"; do
  for room_id in "${room_ids[@]}"; do
    call_matrix "$client_url" "$token" POST "/join/$room_id" '{}' >/dev/null
  done
done

cat >"$directory/send.lua" <<LUA
local tokens = {$(printf '"%s",' "${tokens[@]}")}
local room_ids = {$(printf '"%s",' "${room_ids[@]}")}
local function draw_element(list) return list[math.floor((#list + 1) ^ math.random())] end
function init(arguments) math.randomseed(arguments[1]) end
function request()
  local words = {}
  for index = 1, math.random(2, 30) do words[index] = string.format("%x", math.random(2 ^ math.random(8, 30))) end
  local path = string.format("/_matrix/client/v3/rooms/%s/send/m.room.message/%08x%08x",
    draw_element(room_ids), math.random(2 ^ 30), math.random(2 ^ 30))
  return wrk.format("PUT", path, {Authorization = "Bearer " .. draw_element(tokens)},
    '{"msgtype":"m.text","body":"' .. table.concat(words, " ") .. '"}')
end
function done(summary, latency)
  io.write(string.format("result %d %d %.1f %.1f\n", summary.requests - summary.errors.status, summary.errors.status,
    latency:percentile(50) / 1000, latency:percentile(99) / 1000))
end
LUA

for run in $(seq "$run_count"); do
  events_before=$(count_events) ticks_before=$(read_cpu_ticks)
  read -r _ confirmed_count refused_count p50_millis p99_millis < <(
    wrk -t1 -c"$connection_count" -d"$seconds" --timeout 30 -s "$directory/send.lua" "$client_url" -- "$run" | grep ^result
  )
  cpu_micros=$((($(read_cpu_ticks) - ticks_before) * 1000000 / $(getconf CLK_TCK)))
  stored_count=$(($(count_events) - events_before))
  echo "run $run: $((confirmed_count / seconds)) sends/s, $((cpu_micros / stored_count)) CPU us a send," \
    "p50 $p50_millis ms, p99 $p99_millis ms, $(awk '/VmHWM/ {print int($2 / 1024)}' "/proc/$pid/status") MiB peak"
  # Requests that are in flight when wrk stops are stored but not counted.
  if ((refused_count > 0 || stored_count < confirmed_count || stored_count > confirmed_count + connection_count)); then
    echo "FAILED: $confirmed_count confirmed, $refused_count refused, $stored_count stored" >&2
    exit 1
  fi
done
