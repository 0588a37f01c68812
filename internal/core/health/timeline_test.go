package health

import (
	"reflect"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

func TestOnlyATrackWithACountAndAMarkHasATimeline(t *testing.T) {
	count, mark := Count{At: 101.5, Period: 2 * time.Second}, media.Mark{Seq: 100, Timestamp: 200300 * time.Millisecond, Shift: time.Minute}
	for track, want := range map[Track]media.Timeline{
		{Name: `},"mark":`, Count: count}: {},
		{Stalled: true, Mark: mark}:       {},
		{Count: count, Mark: mark}:        {Reached: 213300 * time.Millisecond, Shift: time.Minute, At: mark.Timestamp, Seq: 100, Period: count.Period},
	} {
		record := Record{Tracks: []Track{track}}.Encode()
		if got := TimelineOf(record, 10*time.Second); got != want || HasTimeline(record) != (want.Reached > 0) {
			t.Errorf("%s gives %+v, and HasTimeline %v", record, got, HasTimeline(record))
		}
	}
}

func TestNoFieldComesBetweenACountAndItsMark(t *testing.T) {
	count, _ := reflect.TypeFor[Track]().FieldByName("Count")
	if next := reflect.TypeFor[Track]().Field(count.Index[0] + 1); next.Name != "Mark" {
		t.Errorf("HasTimeline misses a track that has a %s", next.Name)
	}
}
