# The slate kept viewers from the programme, or from its sound

**Found by** independent tests of the core, of the operator's tools and of HLS.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Viewers stayed on the slate at an edge that was cut off, while the source played at their other relay. | An edge never said that it was cut off once the track was unavailable. And libraries took the slate's next group to show that the cut had healed. | The edge says so beneath a slate. In both libraries a slate's group clears no cut. | `TestTheSlateDoesNotKeepViewersAtAnEdgeThatIsCutOff`, `TestASlateKeepsNobodyAtARelayThatIsCutOff` |
| A slate tagged English was on before a German programme, and those who had waited got no sound. | Its own catalog had the file's language, to which a subscription keeps. | That has no language or role. | `TestASlatesOwnCatalogHasItsFilesSoundWithNoLanguage` |
| HLS players that began on a slate with AAC got a programme with MP2 in silence. | The programme was taken for a standby with another codec. | The playlist is refused with 410, as for any source that changes its codec, and the page loads the index again. | `TestAPlayerThatBeganOnASlateIsToldOfAProgrammeInAnotherCodec` |
| Channels with groups of 4 s or more never got their slate. | It was watched with the default budget. | It has two groups' time. | `TestAChannelWithLongGroupsGetsItsSlate` |

**Cost.** While every relay is cut off and has the slate, a viewer would take a copy from each. So it leaves a relay whose copy comes second, and asks again at the pace of an outage: 68 copies of 60 groups in a model of six relays. If that relay heals first, it can take 30 s to find.

**Not tried.** Repeating the edge's notice after each group needs no change to the libraries. But they would end their search at each group, and dial again every 2 s.
