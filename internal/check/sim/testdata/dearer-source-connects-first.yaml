# The viewer is there before the encoders, and the dearer one connects 2 ms sooner. The viewer must start on the cheaper.
mesh:
  links:
    - {between: [a, edge], rtt: 2ms}
channels:
  - path: news/one
    sources:
      - {name: main, at: [edge], skew: 32ms}
      - {name: spare, at: [edge], skew: 30ms, cost: 10}
viewers:
  - {at: [edge], join: 5ms, expect: main}
