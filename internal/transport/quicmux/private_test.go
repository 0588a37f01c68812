package quicmux

import (
	"reflect"
	"testing"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/webtransport-go"
)

func TestAWebTransportStreamShowsItsQUICStream(t *testing.T) {
	str, web := new(quic.SendStream), new(webtransport.SendStream)
	expose(field(web, "str")).Elem().Set(reflect.ValueOf(str))
	if underlying(web) != str {
		t.Error("a WebTransport stream hides its QUIC stream")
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
