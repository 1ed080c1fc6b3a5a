# Which parts of an event cite a file

## Problem

Only properties whose name ends in `url` cited a file, and only eight. Nobody but the sender could load an inline image or the ninth image of a pack, and the upload expired as uncited.

## Options

| Option | Verdict |
|---|---|
| Every URI in the content | A reader who repeats an outsider's display name, reaction or quoted HTML would give that outsider the file |
| `src` and `href` in HTML properties, after the reply's quotation | Chosen |
| An HTML parser | It would build a tree inside a pack's commit, for input of hostile servers. Only start tags are needed, so two patterns without backtracking read them. Not measured |
| A higher limit than eight | None is needed: a citation takes about 58 bytes of content, whether in one event or in many |

## Wrong guess

The first version passed its tests and failed against a Python client. A content that starts with `msgtype` and `body` and ends with a string is stored in a plain form, even if `formatted_body` lies between, and plain forms were not searched.
The test's map had another order. All forms are now searched for `mxc:`, and stored events are read once more after the upgrade.
