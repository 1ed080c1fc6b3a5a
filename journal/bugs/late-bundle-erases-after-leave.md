# A late bundle made an origin erase for a demoted moderator

Found by independent testing of the operator's tools. A bundle with a kick delivered a demoted moderator's redactions without the demotion. After a local user's leave, an older bundle of the same writer counted as their evidence, and the messages were erased on all servers.

- **Cause.** A bundle's heads covered every redaction that its writer had delivered, also in other bundles. The guard against late bundles looked for a kick that the heads lack, but only among the maximal ends of joins, and the leave displaced the kick.
- **Fix.** The guard is gone. A bundle's coverage ends at the writer's first waiting redaction that is not in the past of its heads.
- **Test.** `ErasureEvidenceTest.lateBundleIsNoEvidenceForARedactionThatCameWithAKick`.
- **Cost.** One scan of a room's waiting redactions for each bundle. A truncated bundle that another server completes after a restart is no evidence, so its redactions wait for the writer's next bundle or a link (`truncatedBundleIsEvidenceOnceAnotherServerCompletesItAfterARestart`, expected to fail).
