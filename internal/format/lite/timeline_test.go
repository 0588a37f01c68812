package lite

import (
	"reflect"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

func TestATimelineSurvivesItsNotice(t *testing.T) {
	for _, want := range []media.Timeline{
		{},
		{Reached: 1_800_000_000 * time.Second, Live: true, Shift: 1_799_999_000 * time.Second},
		{Reached: time.Hour, Idle: time.Second, Shift: -400 * time.Millisecond, Origin: 1_800_000_000_000},
		{Reached: time.Hour, At: time.Minute, Seq: 30, Rank: media.Rank{Count: 1, Since: 2}, Own: &media.Timeline{Reached: time.Hour, Last: time.Second}},
	} {
		sent := TimelineNotice("tv", want)
		_, payload, _ := media.Frame(sent.AppendFrame(nil, V05)).Split()
		if got, err := ParseNotice(payload); err != nil || !reflect.DeepEqual(got.Timeline(), want) {
			t.Errorf("got %+v and %v, want %+v", got.Timeline(), err, want)
		}
	}
}
