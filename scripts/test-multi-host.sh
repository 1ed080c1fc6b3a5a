#!/usr/bin/env bash
# Runs a scenario (by default smoke) on two hosts, which are network namespaces with no route to anywhere else.
# Further arguments are options of "scenario run".
set -euo pipefail
cd "$(dirname "$(readlink -f "$0")")/.."
scenario=${1-scenarios/smoke.json}
directory=$(mktemp -d -t weft-hosts-XXXXXX)
prefix=weft-host-$$
pids=()

remove_hosts() {
  kill "${pids[@]}" 2>/dev/null || true
  wait
  ip netns delete "$prefix-0"
  ip netns delete "$prefix-1"
  rm -rf "$directory"
}
trap remove_hosts EXIT

ip netns add "$prefix-0"
ip netns add "$prefix-1"
ip -netns "$prefix-0" link add uplink type veth peer name uplink netns "$prefix-1"
for index in 0 1; do
  ip -netns "$prefix-$index" -batch - <<<"address add 198.18.0.$((index + 1))/24 dev uplink
    link set uplink up
    link set lo up"
done
for index in 0 1; do
  nsenter "--net=/run/netns/$prefix-$index" ./weft scenario run "$scenario" --report "$directory/$index.json" \
    --hosts 198.18.0.1,198.18.0.2 --host-index "$index" "${@:2}" &
  pids+=($!)
done
for index in 0 1; do
  wait "${pids[index]}"
  if [[ -n $(ip netns exec "$prefix-$index" nft list tables) ]]; then
    echo "host $index kept its nftables table" >&2
    exit 1
  fi
done
jq --exit-status '.cut_bytes > 0 and .violations == []' "$directory/0.json"
