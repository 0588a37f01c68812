# A crash is called ended once a stand-in has finished

**Found by** an independent test of takes, endings and stock publishers.

**How it showed.** With no line-up, `main` crashed, and `backup` was started at another relay and later stopped. Viewers got `ended`.

**Cause.** Any newcomer replaced a lost source. That was meant for sources with no name, which get a new one for each run.

**Fix.** Only a source whose name was made up is replaced, and only by a newcomer of its cost. The ingress's own rule for a quick restart follows suit. A made-up name is known by its form (`media.IsMadeUp`), so words need no new field, and those of older relays count too.

**Tests.** `TestOnlyANamelessSourceIsReplacedByANewcomerOfItsCost` in `internal/core/route`, and `TestASourceThatIsRestartedQuicklyStillEndsTheChannel` in `internal/core`.

**Cost.** A source that is given another name for each run, such as its container's, holds back the end after a crash, until the channel has been off the air for a minute and starts again. A name that only looks made up, such as `source-studio01`, is replaced as before.
