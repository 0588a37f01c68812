# A lone publisher that starts just before a wrap waits for it

**Found by** a review of the manual.

**How it showed.** Behind an ffmpeg that writes MP4, a publisher that started in the last minute before the timestamps wrapped sent nothing until they had.

**Cause.** ffmpeg counts that minute as negative, and a group cannot have such times. Only a partner's word added the wrap.

**Fix.** A source that starts alone with such times adds one wrap, which gives it the feed's own.

**Test.** `TestALoneReceiverThatStartsJustBeforeAWrapPublishesAtOnce` in `internal/clients/grouping`.

**Cost.** None was found.
