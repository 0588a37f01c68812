# In a hidden tab, a silent relay costs 3.5 to 4.5 s and a group

**Found by** a tester of the client libraries.

**How it showed.** Chromium, with the tab hidden for over a minute and its relay paused.

**Cause.** A hidden tab's timers run once a second, and the policy took each late one for its own pause.

**Fix.** Each timer is also set in a worker, which is not throttled, and the first to fire counts.

**Test.** `web/test/hidden-tab.test.ts`, in which the page's own timers never run.

**Cost.** One worker for a page. A Content Security Policy without `worker-src blob:` leaves the page's timers alone in charge.
