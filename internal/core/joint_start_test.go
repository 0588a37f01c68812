package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
)

func TestTheCheaperSourceNamesTheSoundIfItStartsAMomentLater(t *testing.T) {
	knownbug.Always(t, `heard \["deu"\], want \["eng"\]`)
	m := pair(t)
	m.run(22 * time.Second)
	m.speak("in2", "backup", 100, "deu", "eng")
	m.run(500 * time.Millisecond)
	m.speak("in1", "main", 0, "eng", "deu")
	m.run(5 * time.Second)
	viewer := m.watch("edge", "news", "audio")
	m.run(6 * time.Second)
	viewer.wantHeard(t, "eng")
}
