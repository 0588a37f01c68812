# The earlier source moves while it is behind, and its new ingress dates it 440 ms late. A joiner must still allow for
# its lead.
mesh:
  links:
    - {between: [r2, r1], free: true, rtt: 12ms}
    - {between: [r3, r2], free: true, rtt: 2ms}
    - {between: [r4, r1], rtt: 10ms}
    - {between: [r6, r3], free: true, rtt: 2ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r3], guessed: true}
      - {name: spare, at: [r6], skew: 361ms, guessed: true}
viewers:
  - {at: [r2], join: 2.461s}
  - {at: [r3], join: 20.107s}
faults:
  - {do: slow, sources: {name: main}, at: 11.529s, for: 9.581s}
  - {do: move, sources: {name: main}, at: 12.369s, for: 12.506s, to: r4}
