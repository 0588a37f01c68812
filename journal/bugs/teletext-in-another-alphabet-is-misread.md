# Teletext in another alphabet is misread

**Found by** a review of the design.

**How it showed.** A page in Cyrillic, Greek or Polish was left out only if the programme map gave such a language. With none, or a wrong one, it was published in the wrong letters.

**Cause.** The packets that name a page's region, X/28/0 and M/29/0, were not read.

**Fix.** They are, and a page in an unknown alphabet has no text, with a warning. To read those alphabets would be a new feature.

**Test.** `TestAPageShowsItsOwnBoxedRows` in `internal/format/teletext`. Its packets are made by the test: neither real teletext nor the standard's text was at hand.

**What no rule can tell.** A page that names no region, and has no language or a wrong one, has the bytes of a Western page.
