# An upgrade disclosed a file

- **Found by** the rooms tester.
- **How it showed.** A moderator who knew only the ID of the creator's private file set it as the avatar. After an upgrade every member could download it.
- **Cause.** The copy repeated an unverified citation in the name of a user who could read the file.
- **Fix.** The copy omits the strings with that ID until the original's citation is verified. The rest is copied at once, so a file's ID cannot hold up a join rule.
- **Test.** `UpgradeCopyTest.fileIsCitedOnlyOnceItsOriginalCitationIsVerified`.
- **Cost.** The copying server downloads the cited files that it lacks, and the avatar appears only then. Files that 0.4.0 has disclosed stay readable.
