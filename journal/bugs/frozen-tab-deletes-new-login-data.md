# A frozen tab deleted the keys and drafts of a new login

- **Found by** the web tester.
- **How it showed.** A background tab resumed after a password change and a new login in another tab.
- **Cause.** The deletion after a password change did not check that the stored login was still the one that had ended.
- **Fix.** It checks that, as the end of a login does.
- **Test.** `encryption-labels.test.js`: "a tab that learns of a password change after a new login deletes nothing".
- **Cost.** None.
