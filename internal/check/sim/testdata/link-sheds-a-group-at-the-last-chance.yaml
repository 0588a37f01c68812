# A restarted edge's narrow link sheds the first group, just as viewers have waited for 6 s. The next is on its way.
mesh:
  links:
    - {between: [r1, r0], rtt: 10ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r0], cost: 1}
viewers:
  - {at: [r1], join: 1.064s}
faults:
  - {do: slow, links: [[r1, r0]], at: 13.024s, for: 26.182s, by: 393ms}
  - {do: power-off, relays: [r1], at: 13.024s, for: 470ms}
  - {do: slow, links: [[r1, r0]], at: 6.873s, rate: 41.871kbit}
