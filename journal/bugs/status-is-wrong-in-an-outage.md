# The live page is wrong in an outage of both sources

**Found by** a trial of the page in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| With no source connected, the page and `hitless status` denied a take. | The take was read from the channel's first route. | It is read from the relay. |
| A player's second relay showed "Viewers 0" beside "1 watching", long after the outage. | A session counted as waiting until it subscribed again or closed, and a spare connection does neither. The total counted only subscriptions. | Waiting ends when the channel returns. The total is the sum of the channels. |
| One player counted as three. | Its bridge, on a second session, counted too. | It no longer does. |
| "Sources working" left out listed sources that never came. | It counted only those that routing knew. | It counts the line-up's too, once each. |
| A source that had restarted was `failed` for 2 s. | A publisher sends nothing until it has found its keyframes. | It is `starting` for up to 6 s. |

**Left as it is.** While a channel is off the air, a library asks several relays, and each counts it.

**Tests.** `internal/daemon/admin/off_air_test.go`, `audience_test.go` in `internal/session/viewer`, and `test/interop/page-outage.test.ts`.
