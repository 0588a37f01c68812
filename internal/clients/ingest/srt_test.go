package ingest

import "testing"

func TestASecondIngestCannotShareThePort(t *testing.T) {
	first, err := listenSRT("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	second, err := listenSRT(first[0].Addr().String())
	for _, listener := range append(first, second...) {
		if listener.Addr().String() != first[0].Addr().String() {
			t.Errorf("one socket is at %v, and another at %v", first[0].Addr(), listener.Addr())
		}
		defer listener.Close()
	}
	if err == nil {
		t.Error("it listens too, and would get some of the first one's senders")
	}
}
