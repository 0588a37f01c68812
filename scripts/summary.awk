# Sums up the logs of scripts/test, and exits with 1 unless so many stages passed.

# The closing lines of gotestsum, the fuzzers and Node's runner.
/^DONE [0-9]+ tests?/ {
	passed += $2
	for (i = 4; i < NF; i++) {
		if ($(i + 1) ~ /^skipped/) { skipped += $i; passed -= $i }
		if ($(i + 1) ~ /^failure/) { failed += $i; passed -= $i }
	}
}
/^== [a-z_]+$/ { fuzzing = $2 == "fuzz" }
fuzzing && /^ok / { passed++ }
fuzzing && /^FAIL\t/ { failed++ }
/^ℹ pass / { passed += $3 }
/^ℹ (fail|cancelled) / { failed += $3 }
/^ℹ skipped / { skipped += $3 }

# A marked test that is named here in every run has lost its bug.
/^=== SKIP: / { name = $3 " " $4 }
/the test of a known bug passed/ { print "known bug not seen: " name }
/void: the (recorder|drill)/ { print "void, so skipped: " name }

/^== [a-z_]+ (passed|FAILED) in / { verdicts = verdicts $0 "\n"; stages -= $3 == "passed" }

END {
	printf "%s%d passed, %d failed, %d skipped\n", verdicts, passed, failed, skipped
	exit stages > 0
}
