package quicmux

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/webtransport-go"
)

// allocate points a private field at a new value, and returns that.
func allocate(owner any, name string) reflect.Value {
	pointer := expose(field(owner, name)).Elem()
	pointer.Set(reflect.New(pointer.Type().Elem()))
	return pointer.Elem()
}

// Real traffic reaches some of the fields only by luck of timing.
func TestEveryPrivateFieldIsWhereItIsLookedFor(t *testing.T) {
	str := new(quic.SendStream)
	expose(field(str, "numOutstandingFrames")).Elem().SetInt(1)
	expose(field(str, "writeOffset")).Elem().SetInt(100)
	allocate(str, "nextFrame").FieldByName("Data").SetBytes(make([]byte, 7))
	if owed, over := peek(str); owed != 107 || over {
		t.Errorf("with 100 bytes in flight and 7 unsent, %d are owed; over: %v", owed, over)
	}
	allocate(str, "resetErr")
	if _, over := peek(str); !over {
		t.Error("a stream that was reset is not over")
	}

	web := new(webtransport.SendStream)
	expose(field(web, "str")).Elem().Set(reflect.ValueOf(str))
	if underlying(web) != str {
		t.Error("a WebTransport stream hides its QUIC stream")
	}
}

func TestAStreamFrameIsLaidOutAsTheLibrarys(t *testing.T) {
	shape := func(of reflect.Type) (fields []string) {
		for f := range of.Fields() {
			fields = append(fields, fmt.Sprint(f.Name, f.Type.Kind(), f.Offset, f.Type.Size()))
		}
		return fields
	}
	if ours, theirs := shape(reflect.TypeFor[streamFrame]()), shape(private().frameType); !slices.Equal(ours, theirs) {
		t.Errorf("ours is %q, and the library's %q", ours, theirs)
	}
}

func TestNothingThatAClientImportsJoinsASeries(t *testing.T) {
	const ownFiles = `{{if and .Module .Module.Main}}{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}{{end}}`
	files, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-f", ownFiles, "github.com/hitless/hitless/client").Output()
	if err != nil || !bytes.Contains(files, []byte("peek.go")) {
		t.Fatalf("listing the client's files: %v\n%s", err, files)
	}
	for name := range strings.Lines(string(files)) {
		name = strings.TrimSpace(name)
		text, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		if bytes.Contains(text, []byte(".JoinSeries")) || bytes.Contains(text, []byte(".Hold()")) {
			t.Errorf("%s joins a series or holds packets, which would read the private fields of whichever quic-go a client builds with", name)
		}
	}
}

func TestAControllerFitsOnlyAnInterfaceOfTheSameShape(t *testing.T) {
	c := reflect.ValueOf(new(controller))
	if !fits[sendAlgorithm](c, reflect.TypeFor[sendAlgorithm]()) {
		t.Error("it does not fit its own interface")
	}
	for _, other := range []reflect.Type{reflect.TypeFor[int](), reflect.TypeFor[interface{ MaybeExitSlowStart() }]()} {
		if fits[sendAlgorithm](c, other) {
			t.Errorf("it fits %v", other)
		}
	}
	if fits[sendAlgorithm](reflect.ValueOf(otherUnits{}), reflect.TypeFor[sendAlgorithm]()) {
		t.Error("a method that takes another kind fits")
	}
}

type otherUnits struct{ *controller }

func (otherUnits) SetMaxDatagramSize(float64) {}
