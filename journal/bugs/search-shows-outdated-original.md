# A search result showed the original after the removal of the latest edit

- **Found by** the client tester.
- **How it showed.** Of three versions of a text, the result showed the first in place of the second.
- **Cause.** The page knows only the latest edit, and the search did not ask for the one before it, as the timeline does.
- **Fix.** Such a result is hidden until its event is loaded again.
- **Test.** `stale-texts.test.js`: "a search result shows the previous edit…".
- **Cost.** One request. The result loses its context.
