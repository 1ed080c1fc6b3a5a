# shellcheck shell=bash
# Sourced. Exports JAVA_HOME with a JDK 25, or exits with instructions.

find_jdk() {
  local candidate
  for candidate in "${JAVA_HOME-}" "$(readlink -f "$(command -v java)" 2>/dev/null | sed 's|/bin/java$||')" \
    /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* ~/.sdkman/candidates/java/* ~/.jdks/*; do
    if [[ -x $candidate/bin/java ]] && grep -qs '^JAVA_VERSION="25[."]' "$candidate/release"; then
      echo "$candidate"
      return
    fi
  done
  echo "weft: found no JDK 25 in JAVA_HOME, PATH or the usual install directories." >&2
  echo "Install one (the package openjdk-25-jdk, or Temurin 25 from adoptium.net) and set JAVA_HOME." >&2
  return 1
}

JAVA_HOME=$(find_jdk) || exit 1
export JAVA_HOME
