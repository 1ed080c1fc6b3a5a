# The page's search missed edited messages

- **Found by** the client tester.
- **How it showed.** It reported no result if the first 20 matches were outdated versions, or if an edit's `body` lacked its new text.
- **Cause.** The page filtered one page of matches and stopped. The server searched only `body`.
- **Fix.** The page continues until it has a result. The server matches an edit by `m.new_content`. A first version matched only the new text, and the record check found that a search for an edit's `body` then failed, so both match.
- **Test.** `client/relations.js`: "search finds…" (two tests), and `SearchTest.editMatchesByItsNewTextAndByItsBody`.
- **Cost.** A block filter of an earlier release still has the words of `body`, so it can miss an old edit whose `body` lacks its new text.
