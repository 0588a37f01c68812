# Widening one relay's line-up entry clears `off_air` at every relay

**Found by** an independent test of recent fixes and untried encoders.

**How it shows.** Two relays list `news/*`, and a third `news/one`. Both sources crash, and all three raise `off_air`. The third is given the others' file. The alarm clears everywhere, though the channel is dark, and every line-up has always matched it. It stays if that file is left alone, and on dcde4000.

**Cause.** `Drops` counts a wider entry as a removal. [A dismissal](one-relays-file-clears-every-alarm.md) is ignored only by relays whose entry has the very pattern that was removed.

**Fix.** A relay that was running at the loss goes by its own line-up's edits alone. Only one that starts later heeds another's dismissal.

**Cost.** The edited relay still clears its own alarm, since that is how a channel under a wide pattern is retired.

**Test.** `TestOneRelaysWidenedEntryClearsNoOtherRelaysAlarm`, in `internal/core`.
