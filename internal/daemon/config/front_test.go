package config

import (
	"fmt"
	"testing"
)

func TestOriginsAndBalancersAreReadAsPeopleWriteThem(t *testing.T) {
	var s Settings
	err := setCookieOrigins(&s, []string{"https://TV.example.com/", "https://a.example:443", "http://127.0.0.1:8080"})
	if got := fmt.Sprint(s.CookieOrigins); err != nil || got != "[https://tv.example.com https://a.example http://127.0.0.1:8080]" {
		t.Errorf("got %s and %v", got, err)
	}
	err = setBalancers(&s, []string{"10.0.0.5", "10.1.0.0/16", "::1"})
	if got := fmt.Sprint(s.Balancers); err != nil || got != "[10.0.0.5/32 10.1.0.0/16 ::1/128]" {
		t.Errorf("got %s and %v", got, err)
	}
	for _, bad := range []string{"", "*", "null", "tv.example.com", "https://*.example.com", "https://tv.example.com/player", "10.0.0.5:80"} {
		if setCookieOrigins(&s, []string{bad}) == nil || setBalancers(&s, []string{bad}) == nil {
			t.Errorf("%q was taken", bad)
		}
	}
}
