#!/usr/bin/env bash
# Usage: test-operations.sh [ARCHIVE]. Unpacks a release archive outside the checkout, runs the last shell block of its
# docs/guide/try.md as written, chats between the three servers, tries HTTPS and a restore, and runs the demo.
set -euo pipefail
# The page uses fixed ports. Root can keep them apart from other runs on this machine.
if ((EUID == 0)) && [[ -z ${WEFT_UNSHARED-} ]]; then
  WEFT_UNSHARED=1 exec unshare --net sh -c 'ip link set lo up && exec "$@"' sh "$0" "$@"
fi
cd "$(dirname "$(readlink -f "$0")")/.."
# shellcheck source=scripts/test-functions.sh
source scripts/test-functions.sh
directory=$(mktemp -d -t weft-operations-XXXXXX)
trap 'stop_jobs; rm -rf "$directory"' EXIT

archive=${1-$(packaging/create-archive.sh)}
[[ $archive =~ weft-[0-9]+\.[0-9]+\.[0-9]+-linux- ]] || fail_test "the name of $archive has no release number"
tar --extract --file "$archive" --directory "$directory" --strip-components 1
((EUID != 0)) || scripts/test-install.sh "$directory"
mkdir "$directory/sites"
cd "$directory/sites"
unset JAVA_HOME WEFT_ROOT WEFT_RELEASE WEFT_JVM_OPTIONS
PATH=$directory:$PATH
weft prepare --help | grep '^Usage: weft prepare'
weft prepare
# shellcheck disable=SC2016 # The backquotes are Markdown.
eval "$(sed '1,/^## Three servers/d' ../docs/guide/try.md | sed -n '/^```sh$/,/^```$/{/^```/!p}')"

declare -A urls=([north]=http://127.0.0.1:18008 [south]=http://127.0.0.1:18018 [east]=http://127.0.0.1:18028) tokens
call_site() {
  call_matrix "${urls[$1]}" "${tokens[$1]}" "${@:2}"
}

has_all_messages() {
  [[ $(call_site "$1" GET "/rooms/$room/messages?dir=b&limit=50" |
    jq -c '[.chunk[].content.body // empty] | sort') == '["east","north","south"]' ]]
}

for site in north south east; do
  read -r user password <$site/login.txt
  tokens[$site]=$(log_in "${urls[$site]}" "$user" "$password")
done
room=$(call_site north POST /createRoom '{"preset":"public_chat"}' | jq -er .room_id)
for site in north south east; do
  wait_until call_site $site POST "/join/$room?via=north.example.org" '{}'
  call_site $site PUT "/rooms/$room/send/m.room.message/1" "{\"msgtype\":\"m.text\",\"body\":\"$site\"}"
done
for site in north south east; do
  wait_until has_all_messages $site
done
! grep -E 'ERROR|WARN|\[(error|warning)' ./*/server.log || fail_test "a server logged a problem"
for command in "restore north-backup" verify server; do
  read -ra arguments <<<"$command"
  ! weft "${arguments[@]}" --config north/weft.toml 2>error || fail_test "$command ran on a running server's data"
  grep 'in use' error
done

stop_jobs
weft restore north-backup --config north/weft.toml
weft verify --config east/weft.toml
sed -i 's/^# tls_/tls_/' east/weft.toml
urls[east]=https://127.0.0.1:18028
export CURL_CA_BUNDLE=$PWD/east/https.crt
for key_type in "rsa:2048" "ec -pkeyopt ec_paramgen_curve:P-256"; do
  read -ra arguments <<<"$key_type"
  openssl req -x509 -newkey "${arguments[@]}" -nodes -keyout east/https.key -out east/https.crt -subj /CN=east \
    -addext subjectAltName=IP:127.0.0.1
  weft server --config east/weft.toml &
  wait_until has_all_messages east
  stop_jobs
done
unset CURL_CA_BUNDLE

weft demo --exit 2>error || fail_test "the demo failed: $(cat error)"
[[ ! -s error ]] || fail_test "the demo printed: $(cat error)"

LC_ALL=C weft init west.example.org --dir "معسكر Süd"
[[ -f "معسكر Süd/weft.toml" ]] || fail_test "a path outside ASCII changed in the C locale"
