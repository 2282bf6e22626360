-- Asks the local emberfs node who leads a user's volume. From import_environment:
--
--   EMBERFS_LOCATE   the URL that locates the directory of homes
--   EMBERFS_HOME     a home's path within that directory, with Dovecot's variables [default: %u]
--   EMBERFS_NODE     this server's node
--   EMBERFS_HOSTS    each node's Dovecot, as 1=ADDRESS,2=ADDRESS,... All use the same ports. Or the
--                    path of a file with such entries and # comments, which can be changed while Dovecot runs.

-- The servers talk to each other in the clear, so a client that came by IMAPS or POP3S goes on without TLS.
local PLAIN_PORTS = { ["993"] = "143", ["995"] = "110" }

local client
-- The last answer for each directory of homes, and the homes that are volumes of their own.
local known, apart = {}, {}

local function ask(home, dir, name)
  client = client or dovecot.http.client { timeout = 1000, max_attempts = 1 }
  local escaped = home:gsub("%W", function(c) return ("%%%02X"):format(c:byte()) end)
  local response = client:request { url = os.getenv("EMBERFS_LOCATE") .. escaped, method = "GET" }:submit()
  if response:status() ~= 200 then return nil end
  local answer = response:payload()
  local node = answer:match('"primary":(%d+)')
  apart[home] = answer:find("/" .. name .. '","primary"', 1, true)
  if not apart[home] then known[dir] = { node = node, at = os.time() } end
  return node
end

-- Asking costs as much as a delivery, so deliveries share an answer until the clock's next second.
local function primary(request)
  local home = request:var_expand(os.getenv("EMBERFS_HOME") or "%u")
  local dir, name = home:match("^(.-)([^/]*)$")
  local last = request.service == "lmtp" and not apart[home] and known[dir]
  if not last or last.at ~= os.time() then return ask(home, dir, name) end
  return last.node
end

local function address(node)
  local hosts = os.getenv("EMBERFS_HOSTS")
  local file = hosts:sub(1, 1) == "/" and io.open(hosts)
  if file then
    hosts = file:read("a"):gsub("#[^\n]*", ""):gsub("[\"']", "")
    file:close()
  end
  return ("," .. hosts):match("[,%s]" .. node .. "%s*=%s*([^,%s]+)")
end

-- A user whom it cannot place is served here. So is a connection that another server has passed on:
-- in a move, two nodes can each name the other, and a delivery would go back and forth until it bounced.
function auth_passdb_lookup(request)
  local was_passed_on = request:var_expand("%{rip} %{rport}") ~= request:var_expand("%{real_rip} %{real_rport}")
  local node = not was_passed_on and primary(request)
  local host = node and node ~= os.getenv("EMBERFS_NODE") and address(node)
  local port = request:var_expand("%{real_lport}")
  local fields = host and ("proxy=y host=%s port=%s"):format(host, PLAIN_PORTS[port] or port)
  return dovecot.auth.PASSDB_RESULT_NEXT, fields or ""
end
