# Part of NumPy's own test suite, chosen for its data files. It prints each test's outcome.
"$ENV/bin/python" -m pytest -q -p no:cacheprovider -m 'not slow' --basetemp tmp --junit-xml outcomes.xml --pyargs \
	numpy._core.tests.test_memmap numpy._core.tests.test_umath_accuracy numpy.lib.tests.test_format \
	numpy.lib.tests.test_io numpy.random.tests.test_direct numpy.fft >log 2>&1 ||
	{ cat log >&2; exit 1; }
"$ENV/bin/python" "$SITE/src/outcomes.py" outcomes.xml
