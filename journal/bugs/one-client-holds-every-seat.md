# One client holds every seat

**Found by** a review of admission.

**How it showed.** Sessions that kept coming and read nothing filled a relay, and everybody else was refused.

**Cause.** Nothing tied seats to a client.

**Fix.** At a full relay the address that holds most [gives way](../who-gives-way.md).

**Tests.** `TestSessionsThatKeepComingAndReadNothingKeepNobodyOut`, and `holders_test.go`.

**Cost.** A crowd behind one address that is not listed loses seats at a full relay. Taking or leaving a seat takes one more short lock.
