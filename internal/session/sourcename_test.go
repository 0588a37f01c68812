package session

import "testing"

func TestASourcesNameHasNoSpaceAtItsEnds(t *testing.T) {
	for name, ok := range map[string]bool{"van+2": true, "": true, "%20": false, "backup%20": false, "%C2%A0backup": false} {
		if _, err := parseRequest("/?source=" + name); (err == nil) != ok {
			t.Errorf("source=%s: %v", name, err)
		}
	}
}
