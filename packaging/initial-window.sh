#!/usr/bin/env bash
# Usage: initial-window.sh apply|watch USER PORT
#        initial-window.sh remove
# Gives USER's TCP connections from or to PORT a large initial congestion window, which Linux takes only from a route.
# Those connections use a copy of the main routing table, so no other traffic changes. "watch" keeps the copy current.
set -euo pipefail
table=8448
# Directly before the main table's rule, so that the rules of a VPN keep their precedence.
preference=32765
window_packets=512

list_families() {
  echo -4
  if [[ -e /proc/net/if_inet6 ]]; then echo -6; fi
}

remove_rules() {
  for family in $(list_families); do
    while ip "$family" rule delete table "$table" 2>/dev/null; do :; done
    # The flush fails for a table that has never had a route.
    ip "$family" route flush table "$table" 2>/dev/null || true
  done
}

# Prints the main table in the syntax of "route add". Routes without a gateway come first, since the others need them.
list_routes() {
  ip "$1" -oneline route show table main |
    sed -E 's/\\//g; s/ (linkdown|dead|(rt_)?offload|(rt_)?trap|expires -?[0-9]+sec|error -?[0-9]+)\b//g' |
    awk '/ via / { later = later $0 "\n"; next } { print } END { printf "%s", later }'
}

# The rules come last, so connections use the main table until the copy is complete, and also after a failure.
apply_rules() {
  remove_rules
  for family in $(list_families); do
    {
      list_routes "$family" | sed -E "s/^/route append /; s/\snexthop|$/ table $table initcwnd $window_packets&/"
      for direction in sport dport; do
        echo "rule add preference $preference uidrange $uid-$uid ipproto 6 $direction $port table $table"
      done
    } | ip "$family" -batch -
  done
}

case ${1-}/$# in
  remove/1) remove_rules ;;
  apply/3 | watch/3)
    uid=$(id -u "$2")
    port=$3
    if [[ $1 == apply ]]; then
      apply_rules
      exit
    fi
    # IPv4 sends no route event when a link or an address goes. The timeout covers changes before the monitor starts.
    applied_routes=none
    while true; do
      routes=$(for family in $(list_families); do list_routes "$family"; done)
      if [[ $routes != "$applied_routes" || -z $(ip rule list table "$table") ]]; then
        apply_rules
        applied_routes=$routes
      fi
      read -r -t 10 || (($? > 128))
    done < <(ip monitor route link address)
    ;;
  *)
    echo "usage: initial-window.sh apply|watch USER PORT, or initial-window.sh remove" >&2
    exit 2
    ;;
esac
