package wire

import (
	"bytes"
	"testing"
	"time"
)

// A relay of version 4 closes the link at a flag or a field that it doesn't know.
func TestVersion4IsSentNothingOfSparesOrSlowLinks(t *testing.T) {
	known := Want{Carry: true, From: 7}
	later := known
	later.Spare, later.Forgoes, later.Behind, later.Margin = true, true, "a>b", 80*time.Millisecond
	got := encode(ForVersion(Subscribe{ID: 1, Want: later}, 4), ForVersion(Update{ID: 1, Want: later}, 4))
	if want := encode(Subscribe{ID: 1, Want: known}, Update{ID: 1, Want: known}); !bytes.Equal(got, want) {
		t.Errorf("it is sent %x, want %x", got, want)
	}
}
