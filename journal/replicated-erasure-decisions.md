# Erasure decisions in the server log

## Problem

Two decisions to erase existed only on the disk that made them, so a data loss undid them: a retention erasure until its proof was published 30 s later, and the deletion of an upload while it was deferred after an earlier loss.

## Options

| Decision | Option | Verdict |
|---|---|---|
| Retention | A row for each message, deleted when its proof is published | Two records for each expired message, and the deletions would displace those of credentials from the log's quota |
| Retention | One row for each room, with the last erased message | Built. Retention erases in the order of the log, so the row names all its erasures. After a loss positions differ, so only that message's ancestors are erased again |
| Retention | Erase only after a replica has confirmed the row | Not built. The message is already hidden, so nobody can observe the erasure. A wipe within the replication delay brings the text back either way |
| Upload | Write the final value `ERASED` at the deferral | Tried earlier, and undone: it stayed after a citation had canceled the deletion, and cited files were lost |
| Upload | A flag beside the existing value, which a citation clears | Built. The right by ID returns as it was |

## Result

`RetentionTest` passes a restore and a wipe 2 s after the erasure, and `DeferredDeletionTest` a second wipe. Both decisions now have the window of any other row: the time until a replica has it.
