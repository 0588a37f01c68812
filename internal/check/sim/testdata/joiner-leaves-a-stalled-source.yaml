# The best source stalled before this viewer came, and groups are shorter than the allowed skew.
mesh:
  links:
    - {between: [edge, mid, far, a], rtt: 6ms}
channels:
  - path: news/one
    group: 500ms
    frames: 10
    sources:
      - {name: main, at: [a], guessed: true}
      - {name: spare, at: [edge], cost: 9, skew: 259ms, guessed: true}
viewers:
  - {at: [far], join: 2.728s}
  - {at: [edge], join: 16.859s, expect: spare}
faults:
  - {do: stall, sources: {name: main}, at: 12.968s, then: jump}
