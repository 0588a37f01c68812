# A stalled source makes the first copy of a group seem short, and a third has it whole.
mesh:
  links:
    - {between: [r1, r0], rtt: 24ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r1], skew: 483ms, guessed: true}
      - {name: spare, at: [r1]}
      - {name: third, at: [r1], skew: 332ms, guessed: true, unstamped: true}
viewers:
  - {at: [r0], join: 11.205s}
faults:
  - {do: stall, sources: {name: spare}, at: 10.776s, for: 1.461s, then: jump}
