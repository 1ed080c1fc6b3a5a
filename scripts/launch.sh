#!/usr/bin/env bash
# The entry point of a release directory, where build.sh installs it as "weft". It needs only a JDK 25.
#   WEFT_JVM_OPTIONS  further JVM options, separated by spaces
#   WEFT_LAB_MAIN     a lab main class to run with the server's JVM options, such as a hostile server
set -euo pipefail
WEFT_RELEASE=$(dirname "$(readlink -f "$0")")
export WEFT_RELEASE
# shellcheck source=scripts/find-jdk.sh
source "$WEFT_RELEASE/find-jdk.sh"

server_classpath="$WEFT_RELEASE/server/*"
lab_classpath="$server_classpath:$WEFT_RELEASE/lab/*"
read -ra extra_options <<<"${WEFT_JVM_OPTIONS-}"
options=(
  --enable-native-access=ALL-UNNAMED
  "-Djava.library.path=$WEFT_RELEASE/native"
  -Dcom.amazon.corretto.crypto.provider.useExternalLib=true
  "${extra_options[@]}"
)

case ${1-} in
  demo | cluster | scenario | simulate)
    exec "$JAVA_HOME/bin/java" "${options[@]}" -cp "$lab_classpath" org.dunmore.weft.lab.LabMain "$@"
    ;;
esac
if [[ -n ${WEFT_LAB_MAIN-} ]]; then
  options+=(-cp "$lab_classpath" "$WEFT_LAB_MAIN")
else
  options+=(-cp "$server_classpath" org.dunmore.weft.server.cli.Main)
fi
exec "$JAVA_HOME/bin/java" "@$WEFT_RELEASE/jvm.options" "${options[@]}" "$@"
