#!/usr/bin/env bash
# Tests ./weft cluster as an outside script uses it, and that a launcher cleans up when a signal ends it.
set -euo pipefail
cd "$(dirname "$(readlink -f "$0")")/.."
# shellcheck source=scripts/test-functions.sh
source scripts/test-functions.sh
directory=$(mktemp -d -t weft-cluster-XXXXXX)
trap './weft cluster down --dir "$directory/up" 2>/dev/null || true; rm -rf "$directory"' EXIT

run_cluster() {
  ./weft cluster "$@" --dir "$directory/up"
}

read_field() {
  jq -r ".servers[$1].$2" "$directory/up/cluster.json"
}

check_serving() {
  curl -fs --noproxy '*' --max-time "${2-30}" "$(read_field "$1" client_url)/_matrix/client/versions" >/dev/null
}

expect_status() {
  run_cluster status | tee "$directory/status"
  grep -qE "$1" "$directory/status" || fail_test "status does not match '$1'"
}

expect_refusal() {
  ! run_cluster "${@:2}" 2>"$directory/error" || fail_test "cluster ${*:2} succeeded"
  grep "$1" "$directory/error" || fail_test "cluster ${*:2} did not report '$1'"
}

check_removed() {
  ! ip netns list | grep -q "$1" && ! pgrep -f "$directory/" >/dev/null
}

run_cluster up --servers 3
namespace=$(jq -r .namespace "$directory/up/launcher.json")
expect_refusal "earlier cluster" up --servers 3
expect_refusal "within 0-2" cut 0 3
expect_refusal overlaps cut 0-1 1-2

run_cluster cut 0 1-2
expect_status "dropped: from 1-2 to 0"
check_serving 0 || fail_test "a cut blocks clients"
run_cluster heal
expect_status "no cut"

run_cluster pause 1
! check_serving 1 1 || fail_test "a paused server answers"
old_pid=$(read_field 2 pid)
run_cluster kill 2
! check_serving 2 || fail_test "a killed server answers"
expect_status "s1\S+ +paused"
expect_status "s2\S+ +killed +[1-9]"
run_cluster resume 1
run_cluster start 2
check_serving 1 || fail_test "a resumed server does not answer"
check_serving 2 || fail_test "a restarted server does not answer"
[[ $(read_field 2 pid) != "$old_pid" && $(ps -o comm= "$(read_field 2 pid)") == java ]] || fail_test "pid is stale"

run_cluster down
check_removed "$namespace" || fail_test "down left a namespace or a process"
expect_refusal "no cluster is up" status

for signal in TERM KILL; do
  ./weft cluster up --dir "$directory/$signal" --servers 8 &
  wait_until test -e "$directory/$signal/servers/0/server.log"
  namespace=$(jq -r .namespace "$directory/$signal/launcher.json")
  kill -s "$signal" $!
  wait_until check_removed "$namespace"
done
