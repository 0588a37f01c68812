# A lone source with a period and no timestamps slows down. Its ingress dates the next group 50 ms late.
mesh:
  links:
    - {between: [r1, r0], rtt: 2ms}
    - {between: [r3, r0], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r1], skew: 453ms, url: true, unstamped: true}
viewers:
  - {at: [r3], join: 503ms}
faults:
  - {do: slow, sources: {name: main}, at: 12.266s, for: 9.289s}
