package feeds

import (
	"fmt"
	"testing"
	"time"
)

const usualStart = 5000 * s

// failOver shows that each source can stand in for the other. It loses nothing.
func (st *station) failOver() {
	for _, r := range []*receiver{st.main, st.backup} {
		st.play(14 * s)
		r.kill()
		st.play(3 * s)
		r.start()
	}
}

// restartEncoder has the encoder of both receivers away for some time. Those given then have a new connection.
func (st *station) restartEncoder(away, first time.Duration, reconnect ...*receiver) {
	cut := st.encoder.groupBegan()
	st.encoder.stop()
	st.play(away)
	for _, r := range reconnect {
		r.start()
	}
	st.encoder.start(first)
	st.viewer.excuse(cut, st.encoder.picture.PTS())
}

// rebootCutOff restarts a receiver and its relay, which finds the mesh only when the function returned is called.
func (st *station) rebootCutOff(r *receiver) (heal func()) {
	r.kill()
	r.site.kill()
	st.play(s)
	heal = r.site.cutOff()
	r.site.start()
	r.start()
	return heal
}

// each runs a story for each of some times.
func each(t *testing.T, times []time.Duration, story func(*station, time.Duration)) {
	t.Helper()
	t.Parallel()
	for _, d := range times {
		t.Run(fmt.Sprint(d), func(t *testing.T) {
			t.Parallel()
			onAir(t, pal, usualStart, func(st *station) { story(st, d) })
		})
	}
}

// The first timestamps after a restart, 11 s into a feed that began at usualStart.
var restarts = []time.Duration{fromStart, 3000 * s, usualStart, usualStart + 25*s, 9000 * s}

func TestAnEncoderThatRestartsAtOnceCostsOnlyTheGroupThatItCut(t *testing.T) {
	each(t, restarts, func(st *station, first time.Duration) {
		st.play(s)
		st.restartEncoder(2*s, first, st.main, st.backup)
		st.failOver()
	})
}

func TestNumbersGoOnWhenARestartedEncoderReachesOnlyOneReceiverAtFirst(t *testing.T) {
	each(t, restarts, func(st *station, first time.Duration) {
		st.play(s)
		st.backup.deaf = true
		st.restartEncoder(1300*ms, first, st.main)
		st.play(10 * s)
		st.backup.deaf = false
		st.backup.start()
		st.failOver()
	})
}

func TestEncodersThatRestartInTurnStayAPair(t *testing.T) {
	each(t, []time.Duration{6 * s, 16 * s}, func(st *station, apart time.Duration) {
		st.backup.ownEncoder()
		for _, r := range []*receiver{st.backup, st.main} {
			r.encoder.stop()
			st.play(2 * s)
			r.start()
			r.encoder.start(fromStart)
			st.play(apart)
		}
		st.failOver()
	})
}

func TestAnEncoderWhoseTimesLostTimeInARestartIsLive(t *testing.T) {
	t.Parallel()
	for _, newSender := range []bool{false, true} {
		t.Run(fmt.Sprint("new sender ", newSender), func(t *testing.T) {
			each(t, []time.Duration{800 * ms, 1400 * ms, 4 * s, 12 * s}, func(st *station, lost time.Duration) {
				st.play(s)
				if first := st.encoder.next() + 14*s - lost; newSender {
					st.restartEncoder(14*s, first, st.main, st.backup)
				} else {
					st.restartEncoder(14*s, first)
				}
				st.failOver()
			})
		})
	}
}

func TestAnEncoderThatResumesWhereItStoppedIsLate(t *testing.T) {
	each(t, []time.Duration{5 * s, 14 * s}, func(st *station, away time.Duration) {
		st.play(s)
		st.restartEncoder(away, st.encoder.next(), st.main, st.backup)
		back := st.now()
		st.play(5 * s)
		if reached := st.viewer.reached(); reached > back {
			st.t.Errorf("pictures up to %v were served, though they are %v late", reached, away)
		}
		st.viewer.excuse(back, back+32*s)
		st.play(25 * s)
	})
}

func TestAReceiverThatRestartsAfterALongJumpTakesItsPartnersNumbers(t *testing.T) {
	each(t, []time.Duration{70_000 * s, -6000 * s}, func(st *station, by time.Duration) {
		st.encoder.step(by)
		st.failOver()
	})
}

var steps = []time.Duration{-time.Hour, -10 * s, -s, -200 * ms, s, 5 * s, time.Hour}

func TestAStepCostsAPairNothing(t *testing.T) {
	each(t, steps, func(st *station, by time.Duration) {
		st.encoder.step(by)
		st.failOver()
	})
}

func TestAReceiverThatStartsAtAStepLeavesItsPartnerAlone(t *testing.T) {
	each(t, steps, func(st *station, by time.Duration) {
		st.play(1500 * ms)
		st.backup.kill()
		st.backup.start()
		st.play(500 * ms)
		st.encoder.step(by)
		st.failOver()
	})
}

func TestAStandbyThatRestartsBeyondACutGivesWay(t *testing.T) {
	story := func(st *station) {
		st.play(4 * s)
		heal := st.rebootCutOff(st.backup)
		st.play(7 * s)
		heal()
		st.failOver()
	}
	t.Run("a feed that counts from 0", func(t *testing.T) { onAir(t, pal, fromStart, story) })
	each(t, steps, func(st *station, by time.Duration) {
		st.encoder.step(by)
		story(st)
	})
}

func TestAPublisherWhoseRelayAnswersLateGivesWay(t *testing.T) {
	each(t, steps, func(st *station, by time.Duration) {
		st.encoder.step(by)
		st.play(4 * s)
		st.backup.kill()
		st.backup.site.kill()
		st.backup.start()
		st.play(8 * s)
		st.backup.site.start()
		st.failOver()
	})
}

func TestASourceThatHadAGapAtAStepGivesWay(t *testing.T) {
	each(t, []time.Duration{300 * ms, 700 * ms, 1500 * ms}, func(st *station, into time.Duration) {
		for _, r := range []*receiver{st.backup, st.main} {
			st.play(into)
			r.deaf = true
			st.play(s)
			st.encoder.step(-1000 * s)
			st.play(1400 * ms)
			r.deaf, r.skew = false, 20*ms // so the pause is rounded up
			st.play(20 * s)
		}
		st.failOver()
	})
}

func TestKeyframesAtEachEndOfABreakCostOnlyTheGroupsThatTheyCut(t *testing.T) {
	each(t, []time.Duration{3 * s, 14400 * ms, 15 * s}, func(st *station, lasts time.Duration) {
		st.play(s)
		for range 3 {
			st.encoder.forceKeyframe()
			st.play(lasts)
		}
		st.failOver()
	})
}

func TestARoughSpliceCostsOnlyTheGroupThatItCut(t *testing.T) {
	each(t, []time.Duration{20 * ms, 200 * ms, s, 1800 * ms}, func(st *station, into time.Duration) {
		st.play(into)
		st.encoder.splice(-3000 * s)
		st.failOver()
	})
}

func TestALoneSourceThatRestartsWithItsRelayGoesOnFromItsNumbers(t *testing.T) {
	each(t, []time.Duration{-6000 * s, -20 * s, time.Hour}, func(st *station, by time.Duration) {
		st.backup.kill()
		st.encoder.step(by)
		st.play(7 * s)
		st.viewer.excuse(st.encoder.groupBegan(), st.now()+5*s)
		st.rebootCutOff(st.main)()
	})
}

func TestAStandbyThatMissedAStepBeyondACutGoesOnFromItsDeadPartner(t *testing.T) {
	each(t, []time.Duration{-time.Hour, -10 * s, 10 * s, time.Hour}, func(st *station, by time.Duration) {
		st.encoder.step(by)
		st.play(7 * s)
		heal := st.rebootCutOff(st.backup)
		st.play(7 * s)
		st.viewer.excuse(st.encoder.groupBegan(), st.now()+5*s)
		st.main.kill()
		st.play(500 * ms)
		heal()
	})
}

func TestAnEncoderThatRestartsWithLaterBoundariesIsNotTakenForLate(t *testing.T) {
	each(t, []time.Duration{2500 * ms, 2960 * ms}, func(st *station, away time.Duration) {
		st.backup.kill()
		st.play(s)
		st.restartEncoder(away, st.encoder.next()+2960*ms, st.main)
	})
}

func TestAFailoverJustAfterAStepSkipsNothing(t *testing.T) {
	each(t, []time.Duration{-s, -600 * ms, s}, func(st *station, by time.Duration) {
		st.play(8400 * ms)
		st.encoder.step(by)
		st.play(1700 * ms)
		st.main.kill()
	})
}

func TestSoundTakesAJumpAfterAPauseWithItsPicture(t *testing.T) {
	each(t, []time.Duration{3 * s, 10 * s}, func(st *station, by time.Duration) {
		st.restartEncoder(by*3/4, st.encoder.next()+by*7/4)
		st.failOver()
	})
}

func TestKeyframesThatMoveALittleRaiseNoNumbers(t *testing.T) {
	each(t, []time.Duration{1700 * ms}, func(st *station, into time.Duration) {
		for _, wait := range []time.Duration{into, 8100 * ms, 8100 * ms} {
			st.play(wait)
			st.encoder.forceKeyframe()
		}
	})
}

// restartAlone gives the main source an encoder of its own, whose keyframes come 0.6 s after the other's.
func (st *station) restartAlone(first time.Duration) {
	st.main.kill()
	st.play(2600 * ms)
	st.main.ownEncoder()
	st.main.start()
	st.main.encoder.start(first)
}

// The two cost the same, and routing happens to rank the main source first.
func TestViewersDoNotFailBackToAnotherFeedThatIsNoCheaper(t *testing.T) {
	each(t, []time.Duration{fromStart, 9000 * s}, func(st *station, first time.Duration) {
		st.main.cost = st.backup.cost
		st.restartAlone(first)
		if st.play(40 * s); st.sites[2].relay.Routes("tv")[0].Source != "main" {
			st.t.Error("the main source does not rank first")
		}
	})
}

// healWithTheStandbyAhead has the standby's group whole before the main source's, and the standby hear of its partner only later.
func (st *station) healWithTheStandbyAhead(answersTake, into time.Duration) {
	st.backup.kill()
	st.play(25 * s)
	st.main.skew = 480 * ms
	st.restartEncoder(2*s, usualStart, st.main) // so no partner has borne its numbers out
	st.play(10 * s)
	st.encoder.step(50 * s)
	st.play(4 * s)
	heal := st.rebootCutOff(st.backup)
	st.backup.site.slowAnswers(answersTake)
	st.play(12*s + into)
	heal()
}

func TestAFarStandbyThatIsAheadAtAHealIsNotPlayed(t *testing.T) {
	each(t, []time.Duration{0, 700 * ms}, func(st *station, into time.Duration) { st.healWithTheStandbyAhead(800*ms, into) })
}

func TestAStandbyThatIsAheadAtAHealIsNotPlayed(t *testing.T) {
	each(t, []time.Duration{200 * ms, 800 * ms, 1400 * ms}, func(st *station, into time.Duration) { st.healWithTheStandbyAhead(500*ms, into) })
}
