# Both sources are behind one long link, and the active one slows. The standby was late before its last hedge, so it doesn't rest.
mesh:
  links:
    - {between: [r1, r0], free: true, rtt: 34ms}
    - {between: [r2, r0], rtt: 32ms}
channels:
  - path: news/one
    frames: 20
    sources:
      - {name: main, at: [r1]}
      - {name: spare, at: [r0], cost: 1}
viewers:
  - {at: [r2], join: 2.927s}
faults:
  - {do: slow, links: [[r0, r2]], at: 19.998s, for: 13.289s, by: 355ms}
  - {do: slow, sources: {name: main}, at: 21.953s, for: 20.058s}
  - {do: slow, links: [[r0, r2]], at: 16.471s, for: 25.54s, by: 313ms}
