package lite_test

import (
	"testing"

	"github.com/hitless/hitless/internal/format/lite"
)

// A stock client reads 0 on a stream as an internal error, and 1 on a session.
func TestCodesHaveTheNumbersThatMoqLiteRegisters(t *testing.T) {
	for code, want := range map[lite.Code][2]uint32{
		lite.CodeCancel: {0x1, 0}, lite.CodeTimeout: {0x31, 0x11}, lite.CodeUnsupported: {0x30, 0x15}, lite.CodeNotFound: {0x33, 0x33},
	} {
		if got := [2]uint32{uint32(code), code.Closing()}; got != want || lite.ClosedWith(want[1]) != code {
			t.Errorf("%v is %#x on a stream and a session, want %#x", code, got, want)
		}
	}
}
