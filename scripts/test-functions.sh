# shellcheck shell=bash
# Sourced by the test scripts.

fail_test() {
  echo "FAILED: $1" >&2
  exit 1
}

wait_until() {
  local deadline=$((SECONDS + 60))
  until "$@"; do
    ((SECONDS < deadline)) || fail_test "not true after 60 s: $*"
    sleep 0.1
  done
}

# Usage: call_matrix URL TOKEN METHOD PATH [BODY]. Prints the response, and fails unless its status is a success.
call_matrix() {
  curl -sS --fail-with-body --noproxy '*' --max-time 60 -H "Authorization: Bearer $2" -X "$3" ${5:+--data-binary "$5"} \
    "$1/_matrix/client/v3$4"
}

# Usage: log_in URL USER PASSWORD. Prints the access token.
log_in() {
  call_matrix "$1" none POST /login \
    "{\"type\":\"m.login.password\",\"identifier\":{\"type\":\"m.id.user\",\"user\":\"$2\"},\"password\":\"$3\"}" |
    jq -er .access_token
}

stop_jobs() {
  jobs -pr | xargs -r kill
  wait
}
