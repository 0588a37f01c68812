package wire

import (
	"bytes"
	"testing"
	"time"
)

func TestAPeerOfVersion6IsSentNoProcess(t *testing.T) {
	plain := Progress{ID: 3, Report: Report{State: Live, Head: 9}}
	stated := plain
	stated.Process = 7
	if !bytes.Equal(encode(ForVersion(stated, 6)), encode(plain)) || bytes.Equal(encode(ForVersion(stated, 7)), encode(plain)) {
		t.Error("only version 7 is to have the process")
	}
}

func TestAPeerOfVersion6IsNotToldOfAnOwnClock(t *testing.T) {
	plain := Progress{ID: 3, Report: Report{State: Live, Head: 9, Feed: FeedTime{Stated: true}}}
	stated := plain
	stated.Feed.OwnClock = true
	if !bytes.Equal(encode(ForVersion(stated, 6)), encode(plain)) || bytes.Equal(encode(ForVersion(stated, 7)), encode(plain)) {
		t.Error("only version 7 is to have the flag")
	}
}

func TestAPeerOfVersion6IsNotToldOfHeldFramesOrAnOpening(t *testing.T) {
	plain := Progress{ID: 3, Report: Report{State: Live, Head: 9}}
	stated := plain
	stated.Held, stated.Opening = time.Second, true
	if !bytes.Equal(encode(ForVersion(stated, 6)), encode(plain)) || bytes.Equal(encode(ForVersion(stated, 7)), encode(plain)) {
		t.Error("only version 7 is to hear of them")
	}
}
