# A silent main sound stayed on the air beside a standby with a silent spare

**Found by** an independent test from field reports.

**How it showed.** The standby's second language was unwired. When the main source's first went silent, nobody moved.

**Cause.** Any silent sound counted alike, so the two tied, and the cost decided.

**Fix.** The main sound counts for more than all the others, and two others for more than one.

**Tests.** `TestASilentMainSoundCountsForMoreThanASilentSpare`.

**Cost.** Until every relay is upgraded, older edges stay where they are.
