# A standby with its languages in another order raises no alarm

**Found by** a tester with real encoders and players.

**How it showed.** Viewers changed language at a failover, and `hitless status` had shown no risk.

**Cause.** A source's health record had each track's format, and not its language.

**Fix.** The record has the language, and two that differ raise `mismatched`. It is a field of its own, so a source behind an older relay, which sends none, raises no false alarm.

**Test.** `TestARecordNamesTheLanguages` in `internal/core/monitor`, and "another language" in `TestHealthRecordsRaiseTheAlarmsOfAChannelThatNobodyWatches`.

**Cost.** About 17 bytes in a record for each language. Tracks are still matched by their order, so the operator has to mend the standby.
