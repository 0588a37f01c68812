# A joiner gets the catalog, or a signal, however congested its only link is.
mesh:
  links:
    - {between: [edge, mid, a], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [a], skew: 454ms, guessed: true}
viewers:
  - {at: [edge], join: 25.496s}
faults:
  - {do: slow, links: [[edge, mid]], at: 12.546s, for: 27.689s, rate: 2.56kbit}
