-- Asks the local emberfs node who leads a user's volume. From import_environment:
--
--   EMBERFS_LOCATE   the URL that locates the directory of homes
--   EMBERFS_HOME     a home's path within that directory, with Dovecot's variables [default: %u]
--   EMBERFS_NODE     this server's node
--   EMBERFS_HOSTS    each node's Dovecot, as 1=ADDRESS,2=ADDRESS,... All use the same ports. Or the
--                    path of a file with such entries and # comments, which can be changed while Dovecot runs.

-- The name in peer.pem. A server that cannot prove it gets no password and no mail.
local PEER = "peer.emberfs.invalid"
-- The service lmtp-peer, which has TLS from the start. The other protocols use STARTTLS.
local LMTP_PORT = "2424"
local PLAIN_PORTS = { ["993"] = "143", ["995"] = "110" }
-- A load balancer may have come to a port of its own, which wants the PROXY protocol. These must not.
local USUAL_PORTS = { imap = "143", pop3 = "110", sieve = "4190" }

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

-- watch.py keeps this file in Dovecot's base_dir.
local function is_down(host)
  local file = io.open("emberfs-down")
  if not file then return false end
  local hosts = file:read("a")
  file:close()
  return ("\n" .. hosts):find("\n" .. host .. "\n", 1, true)
end

local function port_for(request)
  local is_direct = request:var_expand("%{rip} %{rport}") == request:var_expand("%{real_rip} %{real_rport}")
  local port = request:var_expand("%{real_lport}")
  return not is_direct and USUAL_PORTS[request.service] or PLAIN_PORTS[port] or port
end

-- A user whom it cannot place is served here, and so is one whose server does not answer. So is a connection that another
-- server has passed on: in a move, two nodes can each name the other, and a delivery would go back and forth until it bounced.
function auth_passdb_lookup(request)
  local was_passed_on = request:var_expand("%{passdb:forward_emberfs}") == "1"
  local node = not was_passed_on and primary(request)
  local host = node and node ~= os.getenv("EMBERFS_NODE") and address(node)
  if not host or is_down(host) then return dovecot.auth.PASSDB_RESULT_NEXT, "" end
  -- Without destuser the recipient would lose its domain, and Sieve would send no vacation reply.
  local way = request.service == "lmtp" and ("ssl=yes port=%s destuser=%s"):format(LMTP_PORT, request:var_expand("%{orig_user}"))
    or "starttls=yes port=" .. port_for(request)
  return dovecot.auth.PASSDB_RESULT_NEXT, ("proxy=y forward_emberfs=1 host=%s hostip=%s %s"):format(PEER, host, way)
end
