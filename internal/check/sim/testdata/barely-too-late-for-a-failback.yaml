# A source that would be dropped as late at its next group must not pass its trial.
# Nor is it taken back once its ingress has called it live again, as it is still more than the allowed skew behind.
mesh:
  links:
    - {between: [edge, b], rtt: 4ms}
    - {between: [edge, a], free: true, rtt: 32ms}
channels:
  - path: news/one
    frames: 20
    sources:
      - {name: main, at: [a], guessed: true}
      - {name: spare, at: [b], cost: 1, skew: 152ms, guessed: true}
viewers:
  - {at: [edge], join: 9.597s, expect: main spare}
faults:
  - {do: lag, sources: {name: main}, at: 11.462s, then: jump, by: 799ms}
