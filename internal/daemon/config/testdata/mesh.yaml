# Three sites.
defaults:
  public: [news, sport]
  egress: 2.5Gbit/s
  public-cert: web/{name}.pem
  public-key: /etc/web.key
relays:
  lon1:
    address: lon1.example.com:4443
    site: London
  lon2:
    address: lon2.example.com:5000
    site: London
    egress: 100 Mbit/s
    public: []
  zrh:
    address: zrh.example.com:4443
    site: Zürich
  van:
links:
  - between: [lon1, lon2]
  - between: [lon1, zrh, van]
    cost: 10
  - between: [lon2, zrh]
    cost: 12
