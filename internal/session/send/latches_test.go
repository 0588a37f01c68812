package send_test

import (
	"reflect"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/machine/latch"
	"github.com/hitless/hitless/internal/session/send"
)

// A mutex in their place does harm only to a crowd on real cores, which no other test has. See journal/latch.md.
func TestTheLocksOfEveryTurnAreLatches(t *testing.T) {
	for _, path := range []string{"scheduler.mu", "scheduler.alarms.mu", "scheduler.meter.mu"} {
		at := reflect.TypeFor[send.Sender]()
		for name := range strings.SplitSeq(path, ".") {
			if at.Kind() == reflect.Pointer {
				at = at.Elem()
			}
			field, found := at.FieldByName(name)
			if !found {
				t.Fatalf("there is no %s", path)
			}
			at = field.Type
		}
		if at != reflect.TypeFor[latch.Latch]() {
			t.Errorf("%s is a %v", path, at)
		}
	}
}
