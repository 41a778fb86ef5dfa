PYTHON ?= python3
VENV ?= .venv
# A test uses 1.1 cores on average, and the other cores absorb the peaks (journal/test-suite.md).
TEST_PROCESS_COUNT ?= $(shell echo $$(( 2 * $$(nproc) / 3 + 1 )))
PYTEST = $(VENV)/bin/pytest -q --dist loadgroup $(PYTEST_ARGUMENTS)
PIP_INSTALL = $(VENV)/bin/python -m pip install --constraint constraints.txt --no-compile
# pip compiles on one core. Both skip the files that need a later Python.
COMPILE_PACKAGES = $(VENV)/bin/python -m compileall -qq -j 0 $(VENV)/lib || true

.PHONY: demo test test-quick lint compile system-packages

demo: $(VENV)/runtime.stamp
	rm -rf runs/demo
	$(VENV)/bin/ltps run demo --faults src/ltps/workloads/faults/demo.toml \
		--output-directory runs/demo

test: system-packages compile
	$(PYTEST) -n $(TEST_PROCESS_COUNT) --durations 30

test-quick: compile
	$(PYTEST) -n $$(nproc) --maxprocesses 8 --quick

# The bytecode and the kernels are compiled once, instead of by every process that the tests start.
compile: $(VENV)/development.stamp
	$(VENV)/bin/python -m compileall -q src
	$(VENV)/bin/ltps compile

lint: $(VENV)/development.stamp
	$(VENV)/bin/ruff check .
	$(VENV)/bin/ruff format --check .
	$(VENV)/bin/mypy

system-packages:
	bash .ci/install-packages

$(VENV)/bin/pip:
	$(PYTHON) -m venv $(VENV)

$(VENV)/runtime.stamp: pyproject.toml constraints.txt | $(VENV)/bin/pip
	$(PIP_INSTALL) --editable '.[torch,report]'
	$(COMPILE_PACKAGES)
	touch $@

$(VENV)/development.stamp: pyproject.toml constraints.txt | $(VENV)/bin/pip
	$(PIP_INSTALL) --editable '.[torch,report,etcd,storage,lightning,transformers,benchmark,dev,torchrec-test]'
	$(PIP_INSTALL) --no-deps torchrec
	$(COMPILE_PACKAGES)
	touch $@ $(VENV)/runtime.stamp
