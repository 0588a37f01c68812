package event_test

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/event"
	"github.com/hitless/hitless/internal/format/media"
)

var begun = time.Unix(1e9, 0)

// offer gives an event if it is new.
func offer(l *event.Ledger, relay, source string, seq media.Seq, born, stamp time.Duration, words string) bool {
	e := &event.Event{Sender: event.Sender{Relay: relay}, Source: source, Seq: seq, Stamp: stamp, Born: begun.Add(born), Made: begun.Add(born)}
	e.Says([]byte(words), false)
	isNew := l.Hear(e) && l.IsNew(e)
	if isNew {
		l.Give(e)
	}
	return isNew
}

// The browser library is held to the same stories. A line has + if its event is new, and then the
// relay, the source, the number, the birth and the timestamp in milliseconds, and the words.
func TestEachEventIsNewOnceAcrossAMove(t *testing.T) {
	var stories map[string][]string
	text, err := os.ReadFile("testdata/moves.json")
	if err != nil || json.Unmarshal(text, &stories) != nil {
		t.Fatal("the stories can't be read: ", err)
	}
	for name, lines := range stories {
		l := event.Ledger{Begun: begun}
		for _, line := range lines {
			var sign, relay, source, words string
			var seq media.Seq
			var born, stamp int64
			if _, err := fmt.Sscan(line, &sign, &relay, &source, &seq, &born, &stamp, &words); err != nil {
				t.Fatal(line, err)
			}
			if offer(&l, relay, source, seq, time.Duration(born)*time.Millisecond, time.Duration(stamp)*time.Millisecond, words) != (sign == "+") {
				t.Errorf("%s: wrong at %q", name, line)
			}
		}
	}
}

func TestWhatAFloodHasPushedOutIsNotNewAgain(t *testing.T) {
	var l event.Ledger
	for i, relay := range []string{"a", "b"} {
		later := time.Duration(i) * 20 * time.Millisecond // its dates are
		for n := range 3000 {
			if at := time.Duration(n) * time.Millisecond; offer(&l, relay, "main", media.Seq(n), at+later, at, fmt.Sprint(n)) != (relay == "a") {
				t.Fatalf("wrong at %d from %s", n, relay)
			}
		}
	}
}

// An ingress still holds what both sources said before they restarted, and counted from 0 again.
func TestAnEarlierRunsEventIsNoTwinOfALaterOneWithItsNumber(t *testing.T) {
	l := event.Ledger{Begun: begun}
	hear := func(source string, life uint64, born time.Duration, words string) *event.Event {
		at := begun.Add(born)
		e := &event.Event{Sender: event.Sender{Relay: source, Serial: life}, Joined: begun, Source: source, Stamp: time.Minute + born, Born: at, Made: at}
		e.Says([]byte(words), false)
		l.Hear(e)
		return e
	}
	hear("backup", 1, -14*time.Second, "Good evening.")
	l.Give(hear("main", 2, time.Second, "HELLO"))
	if l.IsNew(hear("backup", 2, time.Second, "Hello.")) {
		t.Error("the caption comes twice")
	}
}
