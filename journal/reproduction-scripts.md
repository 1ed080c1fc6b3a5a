# The federation's reproduction scripts, and the decisions that outdated some

The federation reported its bugs as 121 scripts that run real servers. A script exits with 0 if the behavior is right. At `d202f780`, 109 did so unchanged.
The other twelve assume a behavior that a decision has replaced. Each has a test in the project. Ten also ran on real servers with the smallest change that restores their premise, with and without `--control`, and passed.

| Decision | Script | Change for the run | Test |
|---|---|---|---|
| [A deactivation is final](permanent-user-ids.md) | `next_holder_keeps_power_level` | None is possible: the reactivation gets 403 | `AccountStateTest.deactivationIsFinal`, `DeactivationTest.deactivationEndsLoginsMembershipsAndInvitesPermanently` |
| | `reactivation_keeps_memberships` | The same | `PendingInviteTest.leaveOfADeactivatedUserWaitsForStorage` |
| | `deactivation_keeps_invite` | Expects the reactivation to fail | `PendingInviteTest.deactivationDeclinesAnInviteToARoomWithoutALocalMember`, `DeactivationTest.declineReachesOtherServersAfterTheLastLocalMemberHasLeft` |
| | `restore_deactivates_active_user` | Suspends the user | `RestoreAccessTest.lostReactivationEndsNoMembership` |
| [A moderator's redaction erases after seven days](erasure-quarantine.md) | `new_key_never_confirms_erasure` | A quarantine of 11 s | `ContestedErasureTest.originWithNewKeyConfirmsRedactionThatArrivesWithItsBan` |
| | `restore_returns_erased_text` | The same, and the data directory is moved away | `ErasureTest.restoredOriginThatHasLeftErasesItsTextsAgain` |
| | `erased_event_served_from_render_cache` | A quarantine of 11 s | `CanceledRedactionTest.erasureWithoutAppendReachesCachedRenderings` |
| | `departed_origin_crash_loses_erasure` | A quarantine of 11 s | `ContestedErasureTest.departedOriginKeepsErasureThroughPowerLoss` |
| [A restore keeps the events of the data that it replaces](disk-repair.md) | `restore_seals_honest_user` | The data directory is moved away | `HonestSealFaultTest.repeatedRestoresToBeforeAKickVoidNothing` |
| | `clock_correction_ends_recovery_wait` | The same. Unchanged, it gets 200 for a user whose join was kept | `CatchUpTest.onlyALeaveSinceTheStartIsFinalWhateverTheClock` |
| [A server repairs its own disk](disk-repair.md) | `restore_crashes_on_zeroed_current` | Omits `weft server`, which no longer exits | `RestoreAccessTest.warnsIfTheReplacedDataLacksAChange` |
| An interrupted backup deletes its output | `verify_ignores_missing_uploads` | SIGKILL in place of SIGINT | `MediaTest.missingUploadsAreReportedAndARestoreKeepsThoseOfTheReplacedData`, `PartialOutputTest` |

`restore_seals_honest_user` first looked like a breach of P3: the restored, isolated server answered 503 for over 40 s. It had kept its user's kick, and a recovering server gives a retryable error in place of 403.

The scripts ran again with `--control` at `2de01aa9`, and without it at `19a0c04d`. Only scripts of this table kept failing. Sixteen were repeated after the host's disk had filled, and passed.
`scrub_zeroes_remnant_in_text_block` failed once in its set-up, and once in 27 repetitions, where two concurrent scripts had chosen the same port.

## Two scripts that stop at an empty response

`gap_fill_empty_after_wipe` and `lazy_members_stale_after_restore` have failed now and then since a [partial view waits for the comparison of its room](bugs/restore-appends-old-messages.md).
Both use a partial view, and take the first `/sync` response without a room for the end. If the recovery does not yet serve the room, that response has only `org.dunmore.weft.rolled_back`, and its token keeps the room pending.

With a client that continues to sync, all 17 runs on two servers passed at `58e5ff67`. In four of them the first response was empty, and the rooms followed within 1.3 s.
The second script also failed unchanged at `0aa6b867`. The test is `RolledBackTokenTest.partialViewGetsAPendingRoomAfterAnEmptyResponse`.

## The run before release 0.5.0

At `a7b328b2`, 266 of 276 scripts passed. Two of the others are those above.

| Scripts | Cause |
|---|---|
| `added_archive_is_not_filled`, `evicted_mention_loses_push`, `redaction_breaks_log_of_evicted_room`, `redaction_defeats_second_copy`, `unlogged_evicted_room_is_reported_copied` | Their set-up waits for an eviction with fewer than two archives, which no longer happens |
| `bundle_never_completes`, `bundle_never_ends_recovery` | [A bundle does not end the wait for accounts](bugs/bundle-ends-wait-for-accounts.md). Both pass after `weft accept-data-loss` |
| `low_disk_server_stops_serving_peers` | It fills the disk once, and the free space can rise above the reserve again. With repeated filling it passed seven runs |

With `--control`, 151 of the 156 scripts of parts 1 to 7 passed at `8ec6a34b`. Four of the others are in the first row. `rebuild_resends_after_dropped_join` failed in its harness on the busy machine, and passed when repeated.
