# New viewers have no sound after a channel changes its language

**Found by** an independent test of the clients. It was never released.

**How it showed.** A channel's only sound got another language tag. New viewers had only the picture for ten minutes, and for longer if a standby had been lost with the old one.

**Cause.** The catalog went on naming the old language as the main sound, and any lost source kept that language's name.

**Fix.** While no source has the main sound, new viewers start with another, unless the line-up lists it or its source is lost. A lost standby does not count beside a cheaper source.

**Test.** `TestNewViewersStartWithTheLanguageThatALoneSourceHasTurnedTo` and `TestALostStandbyHoldsNoLanguageThatTheMainSourceHasDropped` in `internal/core`.

**Cost.** A client that asks for the old name still waits ten minutes for it to be freed. A lost source of equal or lower cost keeps the old language as the default until it is back or replaced.
