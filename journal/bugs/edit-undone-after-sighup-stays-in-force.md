# An edit that is loaded by SIGHUP and undone at once stays in force

**Found by** a tester of access and operations.

**How it showed.** `public: [/]` was loaded by SIGHUP, and the old file was back 0.5 s later. Every channel stayed public.

**Cause.** The watcher was not told of the reload, and saw the contents that it had last applied.

**Fix.** SIGHUP resets the watcher, so the files are loaded again once they have been still for a second.

**Test.** `TestAnEditThatIsUndoneAfterSIGHUPDoesNotStayInForce` (test/e2e).

**Cost.** One more reload after each SIGHUP, which is logged only if it changes something or fails.
