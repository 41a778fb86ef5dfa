PYTHON ?= python3
VENV ?= .venv
# End-to-end tests start several processes each.
TEST_PROCESS_COUNT ?= $(shell echo $$(( $$(nproc) / 2 + 1 )))
PIP_INSTALL = $(VENV)/bin/python -m pip install --constraint constraints.txt --editable

.PHONY: demo test lint system-packages

demo: $(VENV)/runtime.stamp
	rm -rf runs/demo
	$(VENV)/bin/ltps run demo --faults src/ltps/workloads/faults/demo.toml \
		--output-directory runs/demo

# The bytecode and the kernels are compiled once, instead of by every process that the tests start.
test: system-packages $(VENV)/development.stamp
	$(VENV)/bin/python -m compileall -q src
	$(VENV)/bin/ltps compile
	$(VENV)/bin/pytest -q -n $(TEST_PROCESS_COUNT) --dist loadgroup --durations 30 $(PYTEST_ARGUMENTS)

lint: $(VENV)/development.stamp
	$(VENV)/bin/ruff check .
	$(VENV)/bin/ruff format --check .
	$(VENV)/bin/mypy

system-packages:
	bash .ci/install-packages

$(VENV)/bin/pip:
	$(PYTHON) -m venv $(VENV)

$(VENV)/runtime.stamp: pyproject.toml constraints.txt | $(VENV)/bin/pip
	$(PIP_INSTALL) '.[torch,report]'
	touch $@

$(VENV)/development.stamp: pyproject.toml constraints.txt | $(VENV)/bin/pip
	$(PIP_INSTALL) '.[torch,report,etcd,storage,benchmark,dev,torchrec-test]'
	$(VENV)/bin/python -m pip install --constraint constraints.txt --no-deps torchrec
	touch $@ $(VENV)/runtime.stamp
