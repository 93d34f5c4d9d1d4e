# Part of CPython's own test suite, none of which uses the network. It prints each test's outcome.
"$SITE/python/bin/python3" -m test --junit-xml outcomes.xml \
	test_pkg test_importlib.test_api test_pkgutil test_zipimport test_linecache test_inspect \
	test_glob test_pathlib test_stat test_mmap test_json test_csv test_configparser test_dbm_dumb >log 2>&1 ||
	{ cat log >&2; exit 1; }
"$SITE/python/bin/python3" "$SITE/src/outcomes.py" outcomes.xml
