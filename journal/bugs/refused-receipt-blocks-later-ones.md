# One refused receipt blocked all later ones of its room

- **Found by** the client tester.
- **How it showed.** After "Mark read" on expired messages, the page repeated one receipt every 2 s.
- **Cause.** The head of the queue was removed only on success.
- **Fix.** A refused public receipt is dropped. A refused private one empties the queue and makes its messages unread again, because the next public receipt would otherwise cover them.
- **Test.** `read-state.test.js`: "a refused receipt blocks no later one…".
- **Cost.** None.
