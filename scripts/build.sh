#!/usr/bin/env bash
# Prints the release directory of the present sources, build/HASH, and builds it first if it is missing.
# A release never changes, so a rebuild does not disturb running processes. build/current links to the newest.
# With the arguments ARCHITECTURE (x86_64 or aarch64) and an absolute DIRECTORY, builds a release there instead.
set -euo pipefail
architecture=${1-$(uname -m)}
cd "$(dirname "$(readlink -f "$0")")/.."

list_sources() {
  find pom.xml .mvn ./*/pom.xml ./*/src/main web/package{,-lock}.json packaging \
    scripts/{build,find-jdk,launch}.sh -type f -print0 |
    LC_ALL=C sort -z
}

hash_sources() {
  list_sources | xargs -0 sha256sum | sha256sum | cut -c1-16
}

# Moves the native libraries out of a jar: each JVM would otherwise extract its own 28 MB copy at start-up, and leave
# it behind after SIGKILL. Also removes jar signatures, which the JVM checks at every start and cannot cache.
repack_jar() {
  local jar=$1 native_directory=$2 contents=${1##*/}.contents platform
  case $architecture in
    aarch64) platform='linux-aarch64\.so|linux/aarch64/.*\.so' ;;
    x86_64) platform='linux64\.so|linux/amd64/.*\.so' ;;
  esac
  "$JAVA_HOME/bin/jar" --extract --dir "$contents" --file "$jar"
  find "$contents" -regextype posix-extended -regex ".*($platform|libamazonCorretto.*\.so|libnetty.*\.so)" \
    -exec mv -t "$native_directory" {} +
  find "$contents" -regextype posix-extended -regex '.*(\.(so|dll|dylib|jnilib|SF|RSA|DSA)|/module-info\.class)' -delete
  sed -i '/^\r\?$/q' "$contents/META-INF/MANIFEST.MF"
  "$JAVA_HOME/bin/jar" --create --no-manifest --file "$jar" -C "$contents" .
}

# Packs the web client's encryption library, which only npm has, into JAR. npm checks the hash in package-lock.json.
# The files are compressed here, because that would block a server's event loop for a quarter of a second.
pack_crypto_library() {
  local jar=$1 package=web/node_modules/@matrix-org/matrix-sdk-crypto-wasm directory name
  (cd web && npm ci --omit=dev --ignore-scripts --prefer-offline --no-audit --no-fund --loglevel=error >/dev/null)
  directory=crypto.contents/crypto/$(node --print "require('./$package/package.json').version")
  mkdir -p "$directory" crypto.contents/META-INF
  for name in matrix_sdk_crypto_wasm_bg.{js,wasm}; do
    gzip --best --no-name <"$package/pkg/$name" >"$directory/$name.gz"
  done
  cp "$package/LICENSE" crypto.contents/META-INF
  cp "$package/LICENSE" "${jar%.jar}.LICENSE"
  "$JAVA_HOME/bin/jar" --create --no-compress --file "$jar" -C crypto.contents .
}

# Runs in a copy of the sources, so that edits and other Maven runs in the checkout cannot change the result.
assemble_release() {
  local release=$1 jar
  mkdir -p "$release"/{lib/lab,native}
  pack_crypto_library "$release/lib/matrix-sdk-crypto-wasm.jar"
  mvn -q -B -Dstyle.color=never "-Dnative.classifier=linux-${architecture/aarch64/aarch_64}" \
    -Dmaven.test.skip -DincludeScope=runtime package \
    org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy-dependencies
  cp server/target/*.jar server/target/dependency/*.jar "$release/lib"
  for jar in lab/target/*.jar lab/target/dependency/*.jar; do
    [[ -e $release/lib/${jar##*/} ]] || cp "$jar" "$release/lib/lab"
  done
  for jar in "$release"/lib/{rocksdbjni,zstd-jni,AmazonCorretto,netty-transport-native-epoll,bcprov}*.jar; do
    repack_jar "$jar" "$release/native"
  done
  cp packaging/{jvm.options,sha256.options,sha256-directives.json} scripts/find-jdk.sh "$release"
  cp scripts/launch.sh "$release/weft"
}

remove_unused_releases() {
  local release
  for release in "$PWD"/build/????????????????; do
    if [[ $release != */$hash ]] && ! grep -qsF "$release/" /proc/[0-9]*/cmdline; then
      rm -rf "$release"
    fi
  done
}

if [[ $architecture != x86_64 && $architecture != aarch64 ]]; then
  echo "weft: unsupported architecture '$architecture', expected x86_64 or aarch64" >&2
  exit 1
fi
if (($# == 2)); then
  work_directory=$(mktemp -d)
  trap 'rm -rf "$work_directory"' EXIT
  list_sources | xargs -0 cp --parents -t "$work_directory"
  (cd "$work_directory" && assemble_release "$2") >&2
  exit
fi

hash=$(hash_sources)
if [[ ! -d build/$hash ]]; then
  mkdir -p build
  exec 9>build/.lock
  flock 9
  hash=$(hash_sources)
fi
if [[ ! -d build/$hash ]]; then
  for requirement in mvn:maven npm:npm; do
    if ! command -v "${requirement%:*}" >/dev/null; then
      echo "weft: the sources need a build, and ${requirement%:*} is not on PATH. Install the package ${requirement#*:}." >&2
      exit 1
    fi
  done
  echo "weft: building, which takes a minute or two" >&2
  work_directory=$PWD/build/.work
  trap 'rm -rf "$work_directory"' EXIT
  rm -rf "$work_directory"
  mkdir "$work_directory"
  list_sources | xargs -0 cp --parents -t "$work_directory"
  hash=$(cd "$work_directory" && hash_sources)
  (cd "$work_directory" && assemble_release "$work_directory/release") >&2
  "$work_directory/release/weft" prepare >&2 || echo "weft: servers will start without the ahead-of-time cache" >&2
  mv -T "$work_directory/release" "build/$hash"
  ln -sfn "$hash" build/current
  remove_unused_releases
fi
echo "$PWD/build/$hash"
