#!/usr/bin/env bash
# Checks the relative links and anchors of every Markdown file, and each page that a source file names. Uses no network.
set -euo pipefail
cd "$(dirname "$(readlink -f "$0")")/.."

check_links() {
  docs/node_modules/.bin/remark --quiet --frail --no-stdout --no-color \
    --use "$PWD/docs/node_modules/remark-validate-links/index.js=repository:false" "$@"
}

# Prints a Markdown link for each path of a page in a comment or a message.
print_source_links() {
  grep --recursive --only-matching --no-filename --extended-regexp --binary-files=without-match --exclude='*.md' \
    --exclude-dir={.git,.tools,build,node_modules,target} '\b(docs|journal)/[a-z0-9/-]+\.md(#[a-z0-9_-]+)?' . |
    sort --unique | sed 's/.*/- [&](&)/'
}

check_links ./*.md docs journal
print_source_links | check_links --file-path source-links.md
