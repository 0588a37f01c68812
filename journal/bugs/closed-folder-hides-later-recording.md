# A folder that is closed for a moment hides all later recording

**Found by** an independent test of the operator's tools.

**How it showed.** A channel's folder could not be entered for 3 s. After the next new count the recorder listed only gaps until it was restarted, and seemed healthy.

**Cause.** Each name in that folder passed for a damaged file, so the recorder counted thousands of lost runs, and never looked at those indexes again.

**Fix.** A file is damaged only if its folder can be entered. A run is lost only if a listing shows its name, and lost runs are read again each 30 s.

**Tests.** `TestAStoreThatCallsEveryNameDamagedForAWhileLosesNoRuns`, `TestWhatIsInAFolderThatCannotBeEnteredIsNotDamaged`, in `internal/clients/record`.

**Cost, and what is left.** A run that is lost for good has all runs read twice a minute.
