#!/usr/bin/env bash
# Usage: create-archive.sh [x86_64|aarch64 [JAVA_RUNTIME_DIRECTORY]]
# Builds build/weft-VERSION-linux-ARCHITECTURE.tar.gz and prints its path. The archive includes the given Java 25
# runtime; without one, it includes a runtime only for this machine's architecture.
set -euo pipefail
architecture=${1-$(uname -m)}
runtime=${2:+$(readlink -f "$2")}
cd "$(dirname "$(readlink -f "$0")")/.."
# shellcheck source=scripts/find-jdk.sh
source scripts/find-jdk.sh

version=$(sed -n 's|^ *<revision>\(.*\)</revision>|\1|p' pom.xml)
name=weft-$version-linux-$architecture
staging=$(mktemp -d)
trap 'rm -rf "$staging"' EXIT
release=$staging/$name

if [[ $architecture == "$(uname -m)" ]]; then
  built_release=$(scripts/build.sh)
  cp -R "$built_release" "$release"
  # The cache is valid only for the Java runtime that recorded it.
  rm -f "$release/weft.aot"
else
  scripts/build.sh "$architecture" "$release"
fi
cp -R LICENSE README.md CHANGELOG.md scenarios packaging/{install.sh,initial-window.sh,*.service} "$release"
tar --create --exclude=node_modules --exclude='package*.json' docs | tar --extract --directory "$release"
if [[ -n $runtime ]]; then
  if ! grep -qs "^OS_ARCH=\"$architecture\"" "$runtime/release"; then
    echo "create-archive.sh: $runtime is not a Java runtime for $architecture" >&2
    exit 1
  fi
  cp -RL "$runtime" "$release/runtime"
elif [[ $architecture == "$(uname -m)" ]]; then
  "$JAVA_HOME/bin/jlink" --add-modules java.se,jdk.management,jdk.unsupported --no-header-files --no-man-pages \
    --output "$release/runtime"
else
  echo "create-archive.sh: no runtime given for $architecture, so the target machine needs its own Java 25" >&2
fi
# install.sh copies only these, and not the keys or data that an operator creates beside them.
(cd "$release" && touch release-files && find . -mindepth 1 | sort >release-files)
mkdir -p build
tar --create --gzip --owner=0 --group=0 --directory "$staging" --file "build/$name.tar.gz" "$name"
echo "$PWD/build/$name.tar.gz"
