#!/usr/bin/env bash
# Rebuilds a database on an ext4 image, in its own mount and network namespaces, with a full disk, read errors, kills and
# power losses. strace injects the errors and the kills. No message, login or logout may be lost.
# CRASH_STRIDE=1 crashes at every sync and every rename, which takes several minutes.
set -euo pipefail
[[ ${1-} == unshared ]] || exec unshare --mount --net "$0" unshared
cd "$(dirname "$(readlink -f "$0")")/.."
# shellcheck source=scripts/test-functions.sh
source scripts/test-functions.sh
ip link set lo up
weft=$(scripts/build.sh)/weft
directory=$(mktemp -d -t weft-rebuild-XXXXXX)
trap '(($? == 0)) || tail -n 40 server.log; stop_jobs; umount -l "$directory/disk"; rm -rf "$directory"' EXIT
cd "$directory"
url=http://127.0.0.1:8008

# Without a periodic journal commit, only synced changes reach the image.
mount_disk() {
  mount -o loop,commit=600 disk.img disk
}

is_listening() {
  curl -sf --noproxy '*' --max-time 1 -o /dev/null $url/_matrix/client/versions
}

is_listening_or_ended() {
  ! kill -0 "$server_pid" 2>/dev/null || is_listening
}

# A disk that fills during the start ends the process. One that fills just after it causes status 503.
is_listening_ended_or_full() {
  is_listening_or_ended || [[ $(curl -s --noproxy '*' --max-time 1 $url/_matrix/client/versions) == *"full disk"* ]]
}

# The arguments are options of strace.
spawn_server() {
  ${1:+strace --daemonize --follow-forks --output=strace.log} "$@" "$weft" server --config weft.toml >>server.log 2>&1 &
  server_pid=$!
}

start_server() {
  spawn_server "$@"
  wait_until is_listening_or_ended 2>/dev/null
}

list_messages() {
  call_matrix $url "$token" GET "/rooms/$room/messages?dir=f&limit=1000" | jq -ec '.chunk[] | [.event_id, .content]'
}

serves_all_messages() {
  list_messages | cmp -s - expected
}

is_room_awaiting_import() {
  [[ $(call_matrix $url "$token" GET "/rooms/$room/messages?dir=f" 2>/dev/null) == *WEFT_CATCHING_UP* ]]
}

check_data() {
  serves_all_messages || fail_test "the messages differ"
  ! call_matrix $url "$revoked_token" GET /account/whoami &>/dev/null || fail_test "a revoked token works"
  stop_jobs
  [[ -z $(find data/ -path '*.partial-*' -type f -size +1) ]] || fail_test "temporary files remain"
}

reset_data() {
  rm -rf disk/data
  cp -a saved disk/data
  : >server.log
}

# Damage that needs a rebuild, and destroys no row.
prepare_rebuild() {
  reset_data
  rm -r data/mirror data/CURRENT
  sync --file-system disk
}

# Usage: start_rebuild FREE_KIB
start_rebuild() {
  prepare_rebuild
  fallocate -l 1G disk/filler 2>/dev/null || true
  truncate -s "-$1K" disk/filler
  sync --file-system disk
  spawn_server
  wait_until is_listening_ended_or_full 2>/dev/null
}

start_paused_import() {
  start_rebuild 1200
  is_room_awaiting_import || fail_test "the room does not wait for space"
  ! grep -q 'No space left' server.log || fail_test "the disk has filled"
}

# Logins use the reserve, and about 30 fill the last block of the write-ahead log. The filler takes any space that is freed.
log_in_until_write_fails() {
  local count
  for ((count = 0; count < 300; count++)); do
    cat /dev/zero >>disk/filler 2>/dev/null || true
    log_in $url sender 'a long password' &>/dev/null || return 0
  done
  fail_test "300 logins have succeeded without free space"
}

check_data_with_space() {
  stop_jobs
  rm disk/filler
  start_server
  check_data
}

mkdir disk
mkfs.ext4 -q -m 0 disk.img 400M >/dev/null
mount_disk
mkdir disk/data
ln -s disk/data data
"$weft" federation create
"$weft" init camp --federation-listen 127.0.0.1:8448 --client-listen 127.0.0.1:8008
"$weft" federation sign server.csr
sed -i 's/^# rate_limit = true/rate_limit = false/' weft.toml
start_server
echo 'a long password' | "$weft" user add sender --password-stdin
token=$(log_in $url sender 'a long password')
revoked_token=$(log_in $url sender 'a long password')
room=$(call_matrix $url "$token" POST /createRoom '{}' | jq -er .room_id)
for index in {1..40}; do
  call_matrix $url "$token" PUT "/rooms/$room/send/m.room.message/$index" \
    "{\"msgtype\":\"m.text\",\"body\":\"$(head -c $((index * 300)) /dev/urandom | base64 -w0)\"}" >/dev/null
  ((index != 30)) || "$weft" erase
done
call_matrix $url "$revoked_token" POST /logout '{}' >/dev/null
list_messages >expected
stop_jobs
cp -a disk/data saved

# From about 900 KiB on, the disk fills after the rebuild, or not at all. The import of the events must never fill it.
for free_kib in 0 300 600 950 1000 1200; do
  echo "A rebuild has $free_kib KiB of free space."
  start_rebuild $free_kib
  if ((free_kib > 600)) && is_room_awaiting_import && ! grep -q 'No space left' server.log; then
    echo "The import of the events waits for space."
    grep -q 'is short of space; refusing messages' server.log || fail_test "server.log does not report the lack of space"
    truncate -s 0 disk/filler
    wait_until serves_all_messages 2>/dev/null
  else
    ((free_kib < 1200)) || fail_test "the room does not wait for space, or the disk has filled"
    wait_until grep -q 'No space left' server.log
  fi
  check_data_with_space
done

for signal in TERM KILL; do
  echo "The server gets SIG$signal while the import of the events waits for space."
  start_paused_import
  kill -s $signal "$server_pid"
  wait "$server_pid" || true
  check_data_with_space
done

echo "A write fails with ENOSPC after the rebuild, before the import of the events."
start_paused_import
log_in_until_write_fails
wait_until grep -q 'cannot write to .*No space left' server.log
check_data_with_space

for pattern in '*.sst' '*.blob' '*.log' 'MANIFEST-*[0-9]' CURRENT CONFIRMED IDENTITY '*.copy'; do
  echo "Each read of $pattern fails."
  reset_data
  touch data/DAMAGED
  # The errors belong to the target of a link, so that a new file with the same name is readable.
  path_options=()
  mapfile -t files < <(find data/ -name "$pattern")
  for file in "${files[@]}"; do
    target=$directory/disk/${file##*/}
    mv "$file" "$target"
    ln -s "$target" "$file"
    path_options+=("--trace-path=$target")
  done
  start_server --trace=read,pread64 --inject=read,pread64:error=EIO "${path_options[@]}"
  grep -q INJECTED strace.log || fail_test "no read has failed"
  check_data
done

for call in rename fsync fdatasync; do
  for ((number = 1; ; number += ${CRASH_STRIDE:-9})); do
    prepare_rebuild
    start_server --trace="/^$call" --inject="/^$call:signal=KILL:when=$number"
    if is_listening; then
      ((number > 1)) || fail_test "the server was not killed"
      stop_jobs
      break
    fi
    echo "A kill, and a power loss, at $call number $number."
    cp --sparse=always disk.img synced.img
    start_server
    check_data
    umount disk
    mv synced.img disk.img
    mount_disk
    start_server
    check_data
  done
done
echo "No fault lost data."
