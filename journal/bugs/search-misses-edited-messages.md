# The page's search missed edited messages

- **Found by** the client tester.
- **How it showed.** It reported no result if the first 20 matches were outdated versions, or if an edit's `body` lacked its new text.
- **Cause.** The page filtered one page of matches and stopped. The server searched only `body`.
- **Fix.** The page continues until it has a result. The server matches an edit by `m.new_content`.
- **Test.** `client/relations.js`: "search finds…" (two tests), and `SearchTest.editMatchesByItsNewText`.
- **Cost.** A block filter of an earlier release still has the words of `body`, so it can miss an old edit whose `body` lacks its new text.
