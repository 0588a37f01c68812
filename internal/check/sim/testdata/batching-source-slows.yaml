# A source that sends a second at a time slows down. Its first short batch shows that, in time to use a distant standby.
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
channels:
  - path: news/one
    frames: 20
    sources:
      - {name: main, at: [r0]}
      - {name: spare, at: [r1], batch: 10}
viewers:
  - {at: [r1], join: 313ms}
faults:
  - {do: slow, links: [[r1, r0]], at: 18.312s, for: 14.126s, by: 229ms}
  - {do: slow, sources: {name: spare}, at: 22.005s, for: 2.017s, then: jump}
  - {do: slow, links: [[r1, r0]], at: 23.258s, for: 2.065s, by: 292ms}
