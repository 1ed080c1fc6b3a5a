#!/usr/bin/env bash
# Runs a server on a small tmpfs, in its own mount and network namespaces. A full disk must refuse sends, lose no
# confirmed message, and need no restart.
set -euo pipefail
[[ ${1-} == unshared ]] || exec unshare --mount --net "$0" unshared
cd "$(dirname "$(readlink -f "$0")")/.."
# shellcheck source=scripts/test-functions.sh
source scripts/test-functions.sh
weft=$(scripts/build.sh)/weft
directory=$(mktemp -d -t weft-full-disk-XXXXXX)
trap 'stop_jobs; umount "$directory/data"; rm -rf "$directory"' EXIT
cd "$directory"
ip link set lo up
mkdir data
mount -t tmpfs -o size=128m,nr_inodes=200 weft data

url=http://127.0.0.1:8008
"$weft" federation create
"$weft" init camp --federation-listen 127.0.0.1:8448 --client-listen 127.0.0.1:8008
"$weft" federation sign server.csr
sed -i 's/^# rate_limit = true/rate_limit = false/' weft.toml
"$weft" server &
wait_until "$weft" user list 2>/dev/null
# As a Windows editor saves it.
printf '\xef\xbb\xbfa long password\r\n' | "$weft" user add sender --password-stdin
token=$(log_in $url sender 'a long password')
room=$(call_matrix $url "$token" POST /createRoom '{}' | jq -er .room_id)

# Sends 60 KB, and records the event ID if the server confirms it.
send_message() {
  call_matrix $url "$token" PUT "/rooms/$room/send/m.room.message/$(date +%s%N)" \
    "{\"msgtype\":\"m.text\",\"body\":\"$(head -c 45000 /dev/urandom | base64 -w0)\"}" >response 2>/dev/null &&
    jq -er .event_id response >>confirmed
}

is_refused_with() {
  ! send_message && grep -q "$1" response
}

check_confirmed_messages() {
  local event_id
  while read -r event_id; do
    call_matrix $url "$token" GET "/rooms/$room/event/$event_id" >/dev/null || fail_test "lost $event_id"
  done <confirmed
}

echo "The free space falls below the reserve."
send_message
head -c 80M /dev/zero >data/filler
wait_until is_refused_with DISK_FULL
echo 'another long password' | "$weft" user reset-password sender --password-stdin
token=$(log_in $url sender 'another long password')
check_confirmed_messages
rm data/filler
wait_until send_message

echo "A write fails without warning: no inode is left for the next log file."
touch data/filler{1..200} 2>/dev/null || true
for ((count = 0; count < 300; count++)); do
  send_message || break
done
wait_until is_refused_with recovering
sleep 5
wait_until is_refused_with recovering
rm data/filler*
wait_until send_message
check_confirmed_messages
stop_jobs
"$weft" verify
echo "All $(wc -l <confirmed) confirmed messages survived."
