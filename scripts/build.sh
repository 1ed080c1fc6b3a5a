#!/usr/bin/env bash
# Prints the release directory of the present sources, build/HASH, and builds it first if it is missing.
# A release never changes, so a rebuild does not disturb running processes. build/current links to the newest.
set -euo pipefail
cd "$(dirname "$(readlink -f "$0")")/.."

list_sources() {
  find pom.xml .mvn ./*/pom.xml ./*/src/main packaging scripts/{build,find-jdk,launch}.sh -type f -print0 |
    LC_ALL=C sort -z
}

hash_sources() {
  list_sources | xargs -0 sha256sum | sha256sum | cut -c1-16
}

# Each JVM would otherwise extract its own 28 MB copy at start-up, and leave it behind after SIGKILL.
extract_native_libraries() {
  local release=$1 patterns pattern
  case $(uname -m) in
    aarch64) patterns='linux-aarch64\.so|linux/aarch64/.*\.so' ;;
    *) patterns='linux64\.so|linux/amd64/.*\.so' ;;
  esac
  pattern="($patterns|libamazonCorretto.*\.so|libnetty.*\.so)$"
  mkdir "$release/native" extracted
  for jar in "$release"/server/{rocksdbjni,zstd-jni,AmazonCorretto,netty-transport-native-epoll}*.jar; do
    "$JAVA_HOME/bin/jar" --list --file "$jar" | grep -E "$pattern" |
      xargs "$JAVA_HOME/bin/jar" --extract --dir extracted --file "$jar"
  done
  find extracted -type f -exec mv -t "$release/native" {} +
}

# Runs in a copy of the sources, so that edits and other Maven runs in the checkout cannot change the result.
assemble_release() {
  local release=$1 jar
  mvn -q -B -Dstyle.color=never -Dmaven.test.skip -DincludeScope=runtime package \
    org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy-dependencies
  mkdir -p "$release"/{server,lab}
  cp server/target/*.jar server/target/dependency/*.jar "$release/server"
  for jar in lab/target/*.jar lab/target/dependency/*.jar; do
    [[ -e $release/server/${jar##*/} ]] || cp "$jar" "$release/lab"
  done
  extract_native_libraries "$release"
  cp packaging/jvm.options scripts/find-jdk.sh "$release"
  cp scripts/launch.sh "$release/weft"
}

remove_unused_releases() {
  local release
  for release in "$PWD"/build/????????????????; do
    if [[ $release != */$hash ]] && ! pgrep -f "$release/" >/dev/null; then
      rm -rf "$release"
    fi
  done
}

hash=$(hash_sources)
if [[ ! -d build/$hash ]]; then
  mkdir -p build
  exec 9>build/.lock
  flock 9
  hash=$(hash_sources)
fi
if [[ ! -d build/$hash ]]; then
  if ! command -v mvn >/dev/null; then
    echo "weft: the sources need a build, and Maven (mvn) is not on PATH. Install the package maven." >&2
    exit 1
  fi
  echo "weft: building" >&2
  work_directory=$PWD/build/.work
  trap 'rm -rf "$work_directory"' EXIT
  rm -rf "$work_directory"
  mkdir "$work_directory"
  list_sources | xargs -0 cp --parents -t "$work_directory"
  hash=$(cd "$work_directory" && hash_sources)
  (cd "$work_directory" && assemble_release "$work_directory/release") >&2
  mv -T "$work_directory/release" "build/$hash"
  ln -sfn "$hash" build/current
  remove_unused_releases
fi
echo "$PWD/build/$hash"
