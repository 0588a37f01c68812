# A source's first captions came as fresh from a backlog

**Found by** the recorded check, in the release too.

**How it showed.** A library source was paused for 9 s soon after it started. Its captions then came up to 8.4 s old, with ages under 0.3 s.

**Cause.** An event's timestamp dated it only once two events had shown that theirs keep time.

**Fix.** It also does if it lies among the media's frames that are late, or have just been.

**Tests.** `TestAFirstCaptionThatIsWrittenInTheMediasBacklogIsOld`.
