# The standby publishes at the edge, and has finished the group that the active source cuts short.
mesh:
  links:
    - {between: [edge, other], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [edge], skew: 151ms, guessed: true}
      - {name: spare, at: [edge], cost: 1, guessed: true}
viewers:
  - {at: [edge], join: 1.638s, expect: main spare}
faults:
  - {do: exit, sources: {name: main}, at: 24.01s}
