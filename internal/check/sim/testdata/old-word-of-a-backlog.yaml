# Two routes share a feed over a link that has recovered, and only one has brought word of that.
mesh:
  links:
    - {between: [r1, r0], rtt: 20ms}
    - {between: [r2, r1], rtt: 4ms}
    - {between: [r3, r0], rtt: 24ms}
    - {between: [r2, r0], rtt: 2ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r3], cost: 2}
viewers:
  - {at: [r0], join: 851ms}
  - {at: [r1], join: 11.167s}
faults:
  - {do: slow, links: [[r0, r3]], at: 37.059s, for: 19.777s, rate: 10.24kbit}
  - {do: slow, links: [[r0, r2]], at: 31.127s, for: 3.072s, rate: 18.432kbit}
  - {do: slow, links: [[r1, r0]], at: 16.786s, rate: 1.024kbit}
