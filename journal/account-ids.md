# Account IDs

## Problem

After a data loss, the operator or a stranger can create an account under a lost user's name. Both accounts then wrote the same rows, and an undo log kept each replaced value, so that a reset could separate them again.
The undo log was itself replicated, and its entries, their scope and the rows returned in any order. Four High issues were orders that it got wrong: a second wipe, writes before and after a restore, a registration, and a returned reset.

## Options

| Option | Verdict |
|---|---|
| More cases in the undo log | Each needs to know whether a returned version is the former holder's, which a row does not say |
| Rows under a random ID for each account, and the operator selects one | A confirmation would hide the former holder's key backup, although both accounts are one person's. A selection before the lost account returns has no ID to select |
| A separate namespace only while an account is provisional, promoted afterwards | Every new server would rewrite its users' rows once it is verified, and an undetected rollback has no provisional state |
| An ID for each account. The operator's decision lets one account *inherit* the others, except the discarded ones | Built |

## Design

The account's row holds its ID, the discarded IDs, and whether it inherits. So the decision and the credentials return together.
Inheriting merges a row as a returned record with its original version. It is therefore idempotent, a later version from another replica still replaces it, and the merges of push rules and `m.direct` apply unchanged.
`ReplicatedTable` adds the selected ID to each key, so no endpoint knows of IDs.

If an empty disk gets both accounts back, neither is its own write. The one that was created after a known loss counts as the later. Only if that ties does the creation time decide; a wrong clock then makes a reset discard the former holder's account.

## Result

The five tests of those issues pass, and so do 40 seeds that return single records of up to four lost disks in random order, with restarts. The code is about as long as the undo log was.

Each key grows by 19 bytes. The rows of a discarded or inherited account stay on the disk, unread, so no wrong decision deletes anything.
