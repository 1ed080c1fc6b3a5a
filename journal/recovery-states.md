# One recovery state for each scope

The goal is one `getRecoveryState(scope)` for the account rows, each room and the uploads, in place of the predicates of `ServerLogGate` and `RoomRecovery`.
Only its inputs exist so far. No predicate has been deleted.

| Scope | Input |
|---|---|
| Account rows | `mayLackAccountRows` is false once each awaited replica has returned its rows |
| A room | Its row in `UNCONFIRMED_ROOMS` names the last archived event, and returns before the chunks, [also on a full disk](bugs/paused-import-shortens-shared-room.md) |
| Uploads | `UploadBudget.areUploadsReturning` |

## The next step

Four predicates form a chain, in which each implies the next: `mayLackAccountRows`, `mayLackRows`, `mayRowsReturn`, and the negation of `isVerified`. One ordered enum can replace them, at about 95 call sites.
The others do not fit that chain. `areRowsReady` and `areRoomsReady` are bounded waits, which also apply without a loss. `mayBeRolledBack` holds after an ordinary start.

Each caller of `mayLackRows` must be assigned a scope by hand, because it stands for the rows, the rooms or both, and some callers delete or move data when it ends.
The replacement ends no known issue by itself.
