package config

import (
	"fmt"
	"net/netip"
	"net/url"
	"strings"
)

// These settings are for what stands in front of a relay.

// setCookieOrigins spells each origin as a browser does.
func setCookieOrigins(s *Settings, origins []string) error {
	s.CookieOrigins = nil
	for _, origin := range origins {
		u, err := url.Parse(strings.ToLower(strings.TrimSuffix(origin, "/")))
		if err != nil || u.Hostname() == "" || strings.Contains(origin, "*") || *u != (url.URL{Scheme: u.Scheme, Host: u.Host}) || u.Scheme == "" {
			return fmt.Errorf("%q is not an origin, such as https://tv.example.com; there are no wildcards", origin)
		}
		usual := map[string]string{"http": ":80", "https": ":443"}[u.Scheme]
		s.CookieOrigins = append(s.CookieOrigins, strings.TrimSuffix(u.String(), usual))
	}
	return nil
}

func setBalancers(s *Settings, addresses []string) (err error) {
	s.Balancers, err = parseNetworks(addresses)
	return err
}

func setCaches(s *Settings, addresses []string) (err error) {
	s.Caches, err = parseNetworks(addresses)
	return err
}

func parseNetworks(addresses []string) (all []netip.Prefix, _ error) {
	for _, address := range addresses {
		prefix, err := netip.ParsePrefix(address)
		if one, notOne := netip.ParseAddr(address); notOne == nil {
			prefix, err = one.Prefix(one.BitLen())
		}
		if err != nil {
			return nil, fmt.Errorf("%q is not an IP address or a network, such as 10.0.0.5 or 10.0.0.0/24", address)
		}
		all = append(all, prefix)
	}
	return all, nil
}
