package ingress

import (
	"time"

	"github.com/hitless/hitless/internal/core/contest"
)

// holder returns the source that has s's name, unless that is another connection of s's own process.
func (s *Source) holder(now time.Time) (old *Source, h contest.Holder) {
	if old = s.table.sources[s.key]; old == nil || s.process != 0 && s.process == old.process {
		return nil, h
	}
	return old, contest.Holder{Connected: old.connected, Heard: old.heard, Stopped: s.rival(now) == nil}
}

// verdict says whether s may have its name. A process that has been refused needs no second hearing, while the same holder sends.
func (s *Source) verdict(now time.Time) contest.Verdict {
	old, h := s.holder(now)
	if old == nil {
		return contest.Admit
	}
	came := s.connected
	if s.process != 0 && s.process == old.outlasted {
		came = time.Time{}
	}
	v := s.table.contests.Judge(now, s.key, h, came)
	if v == contest.Refuse {
		old.outlasted = s.process
		s.table.contests.Refused(now, s.key)
	}
	return v
}
