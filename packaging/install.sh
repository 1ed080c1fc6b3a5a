#!/usr/bin/env bash
# Installs or upgrades this unpacked release as a systemd service. Needs root and no network. Keeps /var/lib/weft.
set -euo pipefail
release=$(dirname "$(readlink -f "$0")")

if ((EUID != 0)) || [[ $release == /opt/weft ]]; then
  echo "install.sh: run it as root, from a release unpacked outside /opt/weft" >&2
  exit 1
fi

rm -rf /opt/weft.new
mkdir /opt/weft.new
tar --create --directory "$release" --no-recursion --files-from "$release/release-files" |
  tar --extract --no-same-owner --directory /opt/weft.new
# Fails here, before the installed release is touched, if this one cannot run on this machine.
/opt/weft.new/weft prepare
chmod -R a+rX /opt/weft.new
getent passwd weft >/dev/null || useradd --system --home-dir /var/lib/weft --shell /usr/sbin/nologin weft
install -d -o weft -g weft -m 0700 /var/lib/weft
# Anything else in /opt/weft is the operator's, and may be secret.
kept_directory=/opt/weft.kept-$(date +%s)
for path in /opt/weft/*; do
  if [[ -e $path && ! -e /opt/weft.new/${path##*/} ]] && ! grep -qsxF "./${path##*/}" /opt/weft/release-files; then
    install -d -m 0700 "$kept_directory"
    mv "$path" "$kept_directory"
    echo "install.sh: moved $path, which is not part of the release, to $kept_directory" >&2
  fi
done
rm -rf /opt/weft
mv /opt/weft.new /opt/weft
ln -sf /opt/weft/weft /usr/local/bin/weft
install -m 0644 /opt/weft/{weft,weft-window}.service /etc/systemd/system
systemctl daemon-reload
systemctl try-restart weft
echo "Installed in /opt/weft. To set up a server, follow /opt/weft/docs/guide/install.md."
