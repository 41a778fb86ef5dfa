"""A backward slice of a script's loops: the variables that carry a value into a later step.

A variable is in the slice if its value, or a test of it, reaches a gradient, a hyperparameter or
the end of a loop. One that is only logged is not (journal/script-effects.md).
"""

import ast
import enum
import functools
import linecache
from collections.abc import Iterator, Sequence, Set
from types import CodeType
from typing import NamedTuple

AccessPath = tuple[object, ...]
"""A name, followed by attribute names and constant subscripts."""
_Use = tuple[AccessPath, AccessPath | int | None]
"""A path and, if only its remainder is used, the modulus."""

ASSIGNED = "="
"""Precedes the path of a sink that is a variable, to which an assignment changes a rate."""
_TRAINING_METHODS = {
    *("backward", "minimize_loss", "clip_gradient_norm", "clip_grad_norm_", "requires_grad_"),
    *("iterate_batches", "stop_job"),
}
_MUTATING_METHODS = {"add", "append", "extend", "update"}
_CLOCK_FUNCTIONS = {"monotonic", "now", "perf_counter", "time"}
_MAX_CALL_DEPTH = 2


class Store(enum.IntEnum):
    """How a statement changes a variable. Of several kinds, the highest counts."""

    ELEMENT = enum.auto()
    """`bank[ids] = values`. It counts only for an array, since a dict is usually a cache."""
    ASSIGNMENT = enum.auto()
    ZIP = enum.auto()
    """A loop reads it through `zip`, so a restore advances it by the batches of that loop only."""
    CUMULATIVE = enum.auto()
    """The new value is computed from the previous one, as by `+=` or `next`."""


class CarriedVariable(NamedTuple):
    path: AccessPath
    store: Store
    modulus: AccessPath | int | None = None
    is_used_after_loop: bool = True


@functools.cache
def find_carried_variables(
    file_name: str, line: int, sinks: frozenset[AccessPath]
) -> frozenset[CarriedVariable]:
    """Return those of the loops around `line`; none if the file has no source.

    `sinks` are the objects through which another file's code can train, such as the Trainer.
    """
    if not (loops := _find_loops(file_name, line)):
        return frozenset()
    slicer = _Slicer(_parse_file(file_name), sinks)
    slicer.slice_block(loops[:1], set())
    uses = slicer.uses_at_loop_head.get(loops[-1], set())
    for statement, later_uses in slicer.later_uses.items():
        if _contains_line(statement, line) and not hasattr(statement, "body"):
            uses = uses & later_uses
    return frozenset(
        CarriedVariable(path, store, use[1], use in slicer.later_uses[loops[-1]])
        for path, store in slicer.stores.items()
        for use in uses
        if _is_overlapping(path, use[0])
    )


@functools.cache
def find_step_inputs(
    file_name: str, line: int, sinks: frozenset[AccessPath]
) -> frozenset[AccessPath]:
    """Return the paths from outside the loops around `line` that their bodies train with."""
    if not (loops := _find_loops(file_name, line)) or _has_yield(loops[-1]):
        return frozenset()
    return frozenset(
        path
        for loop in {loops[0], loops[-1]}
        for path, _ in _Slicer(_parse_file(file_name), sinks).slice_body(loop, set())
    )


@functools.cache
def find_loop_results(file_name: str, line: int) -> frozenset[AccessPath]:
    """Return what the loops around `line` compute for a `return` or a scheduler's `step`."""
    if not (loops := _find_loops(file_name, line)) or _has_yield(loops[-1]):
        return frozenset()
    module = _parse_file(file_name)
    functions = (node for node in ast.walk(module) if isinstance(node, ast.FunctionDef))
    scope = [loops[0], *(node for node in functions if _contains_line(node, line))][-1]
    uses = {
        use
        for node in ast.walk(scope)
        if isinstance(node, ast.Return)
        or (isinstance(node, ast.Call) and (_get_path(node.func) or ())[-1:] == ("step",))
        if node.lineno > (loops[-1].end_lineno or 0)
        for use in _generate_uses(node)
    }
    slicer = _Slicer(module)
    slicer.slice_block(loops[:1], uses)
    carried = slicer.uses_at_loop_head.get(loops[-1], set()) if uses else set()
    return frozenset(
        path for path in slicer.stores if any(_is_overlapping(path, use) for use, _ in carried)
    )


@functools.cache
def find_branch_results(file_name: str, line: int, paths: frozenset[AccessPath]) -> frozenset[str]:
    """Return the variables that a branch in the loops around `line` sets with one of `paths`.

    Only those count that the code after the loops reads, as it does the best score's weights.
    """
    if not (loops := _find_loops(file_name, line)):
        return frozenset()
    module = _parse_file(file_name)
    functions = (node for node in ast.walk(module) if isinstance(node, ast.FunctionDef))
    body = [module.body, *(node.body for node in functions if _contains_line(node, line))][-1]
    later = (node for node in body if (node.end_lineno or 0) > (loops[0].end_lineno or 0))
    later_names = {
        node.id
        for statement in later
        for node in ast.walk(statement)
        if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Load)
        if node.lineno > (loops[0].end_lineno or 0)
    }
    branches = (node for node in ast.walk(loops[0]) if isinstance(node, ast.If))
    results: set[AccessPath] = set()
    for block in (block for node in branches for block in (node.body, node.orelse)):
        assignments = (item for item in block if isinstance(item, ast.Assign))
        targets = {path for item in assignments for path in _list_targets(item)}
        results |= targets - paths if targets & paths else set()
    return frozenset(name for name in later_names if (name,) in results)


@functools.cache
def find_member_inputs(
    members: tuple[CodeType, ...], name: object
) -> tuple[frozenset[AccessPath], frozenset[AccessPath]]:
    """Slice the functions of a class or a module, which a script may call in any order.

    Returns the paths that the attribute or the result of the function `name` depends on, and
    those of them that the functions change cumulatively. Attributes start with "self".
    """
    functions = [item for code in members if (item := _find_function(code))]
    slicer = _Slicer(ast.Module(list(functions), []))
    uses: set[_Use] = {(("self", name), None), ((name,), None)}
    previous_uses = None
    while uses != previous_uses:
        previous_uses = uses
        for function in functions:
            is_property = bool(function.decorator_list) and (("self", function.name), None) in uses
            uses = uses | slicer.slice_call(function, uses, is_property or function.name == name)
    inputs = frozenset(path for path, _ in uses)
    return inputs, frozenset(
        path
        for path, store in slicer.stores.items()
        if store is Store.CUMULATIVE and any(_is_overlapping(path, use) for use in inputs)
    )


@functools.cache
def list_advanced_iterators(file_name: str, line: int) -> list[AccessPath]:
    """Return the arguments of the calls of `next` at `line`."""
    calls = (node for node in ast.walk(_parse_file(file_name)) if isinstance(node, ast.Call))
    return [path for call in calls if call.lineno == line for path in _list_arguments(call, "next")]


@functools.cache
def list_loop_targets(file_name: str, line: int) -> list[AccessPath] | None:
    """Return those of the `for` loops around `line`; None if it is the header of one."""
    loops = [loop for loop in _find_loops(file_name, line) if isinstance(loop, ast.For)]
    if loops and line <= (loops[-1].iter.end_lineno or 0) and not _has_yield(loops[-1]):
        return None
    return [path for loop in loops if not _has_yield(loop) for path in _list_targets(loop.target)]


def is_in_loop_without_yield(file_name: str, line: int) -> bool:
    """Return whether a generator at `line` consumes that loop's items itself."""
    return any(
        not _has_yield(loop) and bool({"step", "minimize_loss"} & _list_called_names(loop))
        for loop in _find_loops(file_name, line)[-1:]
    )


class _Slicer:
    """Its methods map the uses after a statement to those before it. Jumps fall through."""

    def __init__(self, module: ast.Module, sinks: Set[AccessPath] = frozenset()) -> None:
        self._sinks = sinks
        self._has_call_sinks = any(path[0] != ASSIGNED for path in sinks)
        self.later_uses: dict[ast.stmt, set[_Use]] = {}
        self.uses_at_loop_head: dict[ast.stmt, set[_Use]] = {}
        self.stores: dict[AccessPath, Store] = {}
        """The paths that the statements of the slice change."""
        self._functions = {n.name: n for n in ast.walk(module) if isinstance(n, ast.FunctionDef)}
        self._statement_count = self._count_at_loop_end = 0
        self._is_result_used: list[bool] = []
        """Of each call in progress."""

    def slice_block(self, statements: Sequence[ast.stmt], uses: set[_Use]) -> set[_Use]:
        for statement in reversed(statements):
            self.later_uses[statement] = uses
            match statement:
                case ast.For() | ast.While():
                    uses = self._slice_loop(statement, uses)
                case ast.If(test, body, alternative):
                    count = self._statement_count
                    uses = self.slice_block(body, uses) | self.slice_block(alternative, uses)
                    uses |= set(_generate_uses(test) if self._statement_count > count else ())
                case ast.With(body=body) | ast.Try(body=body):
                    uses = self.slice_block(body, uses)
                case _ if not hasattr(statement, "body"):
                    uses = self._slice_statement(statement, uses)
        return uses

    def _slice_loop(self, loop: ast.For | ast.While, uses: set[_Use]) -> set[_Use]:
        header = loop.iter if isinstance(loop, ast.For) else loop.test
        for path in _list_arguments(header, "zip"):
            self._add_store(path, Store.ZIP)
        return self.slice_body(loop, uses, set(_generate_uses(header)))

    def slice_body(
        self, loop: ast.For | ast.While, uses: set[_Use], header_uses: set[_Use] | None = None
    ) -> set[_Use]:
        previous_uses, outer_count = None, self._count_at_loop_end
        targets = _list_targets(loop.target) if isinstance(loop, ast.For) else []
        while uses != previous_uses:
            previous_uses, self._count_at_loop_end = uses, self._statement_count
            uses = uses | _remove_paths(self.slice_block(loop.body, uses), targets)
            if self._statement_count > self._count_at_loop_end:
                uses |= header_uses or set()
        self.uses_at_loop_head[loop], self._count_at_loop_end = uses, outer_count
        return uses

    def _slice_statement(self, statement: ast.stmt, uses: set[_Use]) -> set[_Use]:
        targets, own_uses = _list_targets(statement), set(_generate_uses(statement))
        stores = {
            path: store if _remove_paths(own_uses, [path]) == own_uses else Store.CUMULATIVE
            for path, store in dict.fromkeys(targets, Store.ASSIGNMENT).items()
        } | _find_element_stores(statement)
        stores = {p: stores[p] for p in stores if any(_is_overlapping(p, use) for use, _ in uses)}
        cumulative = [path for path in targets if stores.get(path) is Store.CUMULATIVE]
        if is_in_slice := bool(stores) or self._has_training_effect(statement, targets):
            self._statement_count += 1
            replaced = [path for path in targets if path not in cumulative]
            uses = _remove_paths(uses, replaced) | _remove_paths(own_uses, cumulative)
            stores |= dict.fromkeys(_list_arguments(statement, "next"), Store.CUMULATIVE)
        called_names = _list_called_names(statement)
        for path, store in () if called_names & _CLOCK_FUNCTIONS else stores.items():
            self._add_store(path, store)
        # The tests around these calls matter, but no later step depends on their arguments.
        is_validation = self._has_call_sinks and "average_metrics" in called_names
        self._statement_count += "step" in called_names or is_validation
        if len(self._is_result_used) < _MAX_CALL_DEPTH:
            for name in sorted(called_names & self._functions.keys()):
                uses = self.slice_call(self._functions[name], uses, is_in_slice, own_uses)
        return uses

    def _add_store(self, path: AccessPath, store: Store) -> None:
        self.stores[path] = max(self.stores.get(path, store), store)

    def slice_call(
        self,
        function: ast.FunctionDef,
        uses: set[_Use],
        is_result_used: bool,
        argument_uses: Set[_Use] = frozenset(),
    ) -> set[_Use]:
        local_paths, outer_stores, self.stores = _list_local_paths(function), self.stores, {}
        shared_uses = _remove_paths(uses, local_paths)
        self._is_result_used.append(is_result_used)
        inner_uses = self.slice_block(function.body, shared_uses)
        self._is_result_used.pop()
        inner_stores, self.stores = self.stores, outer_stores
        for path, store in inner_stores.items():
            if path[:1] not in local_paths:
                self._add_store(path, store)
        free_uses = _remove_paths(inner_uses, local_paths)
        return uses - shared_uses | free_uses | (argument_uses if inner_uses > free_uses else set())

    def _has_training_effect(self, statement: ast.stmt, targets: list[AccessPath]) -> bool:
        match statement:
            case ast.Break():
                return True
            case ast.Continue():
                return self._statement_count > self._count_at_loop_end
            case ast.Return() if self._is_result_used[-1:] != [False]:
                return True
        has_edit = any({"param_groups", "lr", "grad", "requires_grad"} & {*p[1:]} for p in targets)
        calls = (node for node in ast.walk(statement) if isinstance(node, ast.Call))
        has_sink = any(
            _get_path(item.value if isinstance(item, ast.keyword) else item) in self._sinks
            for call in calls
            for item in (call.func, *call.args, *call.keywords)
            if item is call.func or (_get_path(call.func) or [""])[-1] not in self._functions
        )
        has_edit = has_edit or any((ASSIGNED, *path) in self._sinks for path in targets)
        return has_edit or has_sink or bool(_list_called_names(statement) & _TRAINING_METHODS)


@functools.cache
def _parse_file(file_name: str) -> ast.Module:
    try:
        return ast.parse("".join(linecache.getlines(file_name)))
    except SyntaxError:
        return ast.Module([], [])


@functools.cache
def _find_function(code: CodeType) -> ast.FunctionDef | None:
    for node in ast.walk(_parse_file(code.co_filename)):
        if isinstance(node, ast.FunctionDef) and node.name == code.co_name:
            first_line = node.decorator_list[0].lineno if node.decorator_list else node.lineno
            if first_line == code.co_firstlineno:
                return node
    return None


def _has_yield(loop: ast.stmt) -> bool:
    return any(isinstance(node, ast.Yield | ast.YieldFrom) for node in ast.walk(loop))


def _find_loops(file_name: str, line: int) -> list[ast.For | ast.While]:
    """Return those around `line` within its function, from the outermost to the innermost."""
    loops: list[ast.For | ast.While] = []
    for node in ast.walk(_parse_file(file_name)):
        if isinstance(node, ast.For | ast.While | ast.FunctionDef) and _contains_line(node, line):
            loops = [] if isinstance(node, ast.FunctionDef) else [*loops, node]
    return loops


def _contains_line(statement: ast.stmt, line: int) -> bool:
    return statement.lineno <= line <= (statement.end_lineno or 0)


def _get_path(node: ast.AST) -> AccessPath | None:
    match node:
        case ast.Name(name):
            return (name,)
        case ast.Attribute(owner, key) | ast.Subscript(owner, ast.Constant(key)):
            return (path := _get_path(owner)) and (*path, key)
    return None


def _generate_uses(node: ast.AST) -> Iterator[_Use]:
    if isinstance(node, ast.AugAssign) and (path := _get_path(node.target)):
        yield path, None
    if path := _get_path(node):
        if isinstance(getattr(node, "ctx", None), ast.Load):
            yield path, None
        return
    modulus = None
    if isinstance(node, ast.BinOp) and isinstance(node.op, ast.Mod):
        value = getattr(node.right, "value", None)
        modulus = value if isinstance(value, int) else _get_path(node.right)
    for child in ast.iter_child_nodes(node):
        yield from ((path, inner or modulus) for path, inner in _generate_uses(child))


@functools.cache
def _list_targets(statement: ast.AST) -> list[AccessPath]:
    """Return the paths that are assigned, or changed in place by a statement's only call."""
    nodes = [n for n in ast.walk(statement) if isinstance(getattr(n, "ctx", None), ast.Store)]
    node = statement.value if isinstance(statement, ast.Expr) else None
    while isinstance(node, ast.Call) and isinstance(method := node.func, ast.Attribute):
        node = method.value
        nodes += [node] if method.attr.endswith("_") or method.attr in _MUTATING_METHODS else []
    return list(filter(None, map(_get_path, nodes)))


@functools.cache
def _find_element_stores(statement: ast.stmt) -> dict[AccessPath, Store]:
    """Return the containers of which `statement` assigns elements by a computed index."""
    stores = {}
    for node in ast.walk(statement):
        if isinstance(node, ast.Subscript) and isinstance(node.ctx, ast.Store):
            is_computed = not isinstance(node.slice, ast.Constant | ast.Slice | ast.Tuple)
            if is_computed and (path := _get_path(node.value)):
                is_update = isinstance(statement, ast.AugAssign)
                stores[path] = Store.CUMULATIVE if is_update else Store.ELEMENT
    return stores


@functools.cache
def _list_arguments(root: ast.AST, function_name: str) -> list[AccessPath]:
    """Return the paths that are passed to the built-in function."""
    return [
        path
        for node in ast.walk(root)
        if isinstance(node, ast.Call) and _get_path(node.func) == (function_name,)
        for argument in node.args
        if (path := _get_path(argument))
    ]


@functools.cache
def _list_called_names(statement: ast.stmt) -> set[str]:
    calls = (node.func for node in ast.walk(statement) if isinstance(node, ast.Call))
    return {getattr(function, "attr", getattr(function, "id", "")) for function in calls}


@functools.cache
def _list_local_paths(function: ast.FunctionDef) -> list[AccessPath]:
    nodes = list(ast.walk(function))
    names = {path[0] for path in _list_targets(function) if len(path) == 1}
    names.update(node.arg for node in nodes if isinstance(node, ast.arg))
    declarations = (node.names for node in nodes if isinstance(node, ast.Global | ast.Nonlocal))
    return [(name,) for name in names.difference(["self"], *declarations)]


def _is_overlapping(path: AccessPath, other: AccessPath) -> bool:
    return path[: len(other)] == other[: len(path)]


def _remove_paths(uses: set[_Use], paths: list[AccessPath]) -> set[_Use]:
    return {use for use in uses if not any(use[0][: len(path)] == path for path in paths)}
