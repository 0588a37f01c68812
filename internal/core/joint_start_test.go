package core_test

import (
	"testing"
	"time"
)

func TestTheCheaperSourceNamesTheSoundIfItStartsAMomentLater(t *testing.T) {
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
